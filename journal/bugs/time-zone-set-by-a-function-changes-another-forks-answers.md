# A time zone that a function set changed another fork's answers

**How it showed.** A fork in UTC deleted 33 rows for 24.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Statements that followed the call were prepared under the new zone, and shared under the old one's key.

**Fix.** After a call that may change the session, or a notice that one did, the rest of the transaction prepares its statements for itself alone.

**Test.** `test/bugs/sql/B-time-zone-set-by-a-function-changes-another-forks-answers`

**Cost.** Such a transaction parses each statement.
