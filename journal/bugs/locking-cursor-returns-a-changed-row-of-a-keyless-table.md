# A locking cursor returned a changed row of a keyless table

**Showed.** A cursor `FOR UPDATE` of a table with no key returned a row that its transaction had since changed. So did the loop of a `DO` block that is a transaction by itself, for up to a batch of rows of any table.

**Found by.** The tester of SQL.

**Cause.** A keyless row's claim looks only for other transactions' removals. And PL/pgSQL fetches ahead unless its block could commit, which it cannot once the door has put a statement before it.

**Fix.** A query's lock of a keyless row also asks whether any copy of it is left, as a write does. Writes' claims are unchanged. A block or procedure with a locking clause before a `LOOP` runs as those that commit do.

**Still differs.** Equal rows cannot be told apart. If the transaction changes only some copies of one, the fetch is refused.

**Test.** The end of `test/sql/testdata/scripts/row_locks.sql`, and `test/bugs/sql/B-locking-cursor-returns-a-changed-row-of-a-keyless-table`.

**Cost.** Two lookups for each locked row of a keyless table, and two round trips for such a block.

**Tried afterwards.** Locks through a view, a partitioned table, a join and a writing `WITH`, and blocks with a locking loop, gave main's answers.
A deleted copy of two equal rows was still returned, and is [now refused](locking-cursor-returns-a-changed-copy-of-equal-rows.md).
The fix brought a new bug: locking 6,000 keyless rows after updating half of them took 14 s, where it had taken 0.3 s. That is [fixed](locking-a-keyless-table-after-an-update-takes-quadratic-time.md).
