# Five statements passed that PostgreSQL refuses or holds up

**Found by.** Independent tests of SQL (models').

| Showed, in a fork | Cause | Fix | Test |
|---|---|---|---|
| `REFRESH MATERIALIZED VIEW` neither waited for a reader nor held one up. | It fills a new table, and did not lock the old. | It did, until that was [taken out again](a-refresh-deadlocked-with-a-writer-that-read-the-view.md). | `refresh_locks.sql` |
| `SERIALIZABLE READ ONLY DEFERRABLE` did not wait. | The server runs it at `REPEATABLE READ`. | It waits for the serializable transactions that are open and may write, and begins again if one has missed a commit that it sees. | `TestADeferrableReaderWaitsForASafeSnapshot` |
| `has_column_privilege` was true of a missing column. So were its kin of a missing schema, function or type. | A branch owns all that it sees, so nothing was looked up. | They look in the branch's catalogs. | `privileges_of_missing_objects.sql` |
| `DECLARE` succeeded outside a block. | The door's statements before it made a pipeline, which counts as one. | The door refuses it. | `cursors_and_ddl.sql` |
| DDL passed under the session's own cursor on a view. | The cursor's text showed only the view's copy. | It lists the views and tables behind that. | `cursors_and_ddl.sql` |

**Cost.** One advisory lock for each serializable transaction that may write.
