# Locking a keyless table after an update took quadratic time

**Showed.** A fork's transaction updated 3,000 of 6,000 rows, and `SELECT … FOR UPDATE` then took 18 s, where it had taken under one.

**Found by.** The tester of the SQL door's fixes.

**Cause.** The fix for [locking cursors](locking-cursor-returns-a-changed-row-of-a-keyless-table.md) searched all of the transaction's removals, twice, for each row that any query locked.

**Fix.** A transaction notes the place of its last removal from each table. A query that sees that entry began after all of them, and searches nothing. The note rolls back with savepoints.

**Still slow.** A cursor or loop searches as before for each row that it fetches after its transaction has changed the table.

**Test.** `test/bugs/sql/C-locking-a-keyless-table-after-an-update-takes-quadratic-time`, and the end of `test/sql/testdata/scripts/row_locks.sql`.

**Cost.** A setting is changed for each row that is removed from a keyless table.

**Tried afterwards.** A cursor that was opened between two removals gave main's rows in eleven forms, with savepoints, `RESET ALL`, `ALTER TABLE`, `TRUNCATE`, `MERGE` and a function's own settings, and in three on a row host.
