# A rewrite is refused for a NOT NULL that is not valid

**How it showed.** An old row broke a `NOT NULL … NOT VALID` of PostgreSQL 18. A merge that converted another column was refused for that row.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A rewritten table's rows land again, and such a constraint holds for every new row.

**Fix.** It is dropped before the rows land and added after them, as a check that is not valid already was.

**Test.** `test/bugs/migrations/D-rewrite-is-refused-for-an-unproven-not-null`.

**Cost.** None.
