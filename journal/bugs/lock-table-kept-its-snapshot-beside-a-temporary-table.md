# LOCK TABLE kept its early snapshot beside a temporary table

**Showed.** At `REPEATABLE READ`, a session with a temporary table took a lock, archived a table and truncated it. A row that was committed before its first query was gone.

**Found by.** An independent test of the fixes to SQL (a model's).

**Cause.** Locking a temporary table counted as the first query. And such a session kept its snapshot if the locked tables had not changed, whatever the others had.

**Fix.** No `LOCK` counts as a query. The snapshot is kept only if none of the branch's tables has changed, nor its schema.

**Test.** `sql/A-lock-table-keeps-its-early-snapshot-beside-a-temporary-table`.

**Cost.** After a leading `LOCK` above `READ COMMITTED`, a session that has temporary tables or reads `'now'` makes one probe for each table. Beside other writers, its reads of the clock fail with `40001` more often.
