# A table that returned to a branch had its rows twice

**Showed.** A fork dropped its parent's table without a key. The parent reverted that, and the fork took the parent. It had each row twice.

**Found by.** An independent run of the promise checker (a model's).

**Cause.** The table landed whole, into side tables in which the fork still inherited its old entries. With a key, rows that the fork had written before its drop would show again.

**Fix.** A table or materialized view that lands whole is emptied first (`clearCopies`).

**Test.** `B-a-reverted-drop-doubles-the-rows-of-a-table-without-a-key`.

**Cost.** One statement for each. Rows that are doubled already stay so.
