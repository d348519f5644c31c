# DDL spun between two schemas

**Showed.** Above `READ COMMITTED`, DDL that followed another session's ran again until a timeout.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** Reads report the snapshot's schema as the right one, and writes the latest. The door adopted each in turn. By reading, a transaction whose insert had passed could also go back to the old schema, and write to a table that had been replaced.

**Fix.** A schema that comes round again counts as a failed attempt, and the statement ends with `40001`. Once a transaction has written ahead of its snapshot, each later write is checked again.

**Test.** `sql/C-ddl-at-repeatable-read-spins-after-another-sessions-ddl`, `TestAnOvertakenTransactionWritesNothingUnderItsOldSchema`.

**Cost.** None.
