# LOCK TABLE took its snapshot before it waited

**Showed.** At `REPEATABLE READ`, a transaction locked a table, archived its rows and truncated it. The row of the writer that it had waited for was gone.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** In a fork the lock is a call of a function, which takes a snapshot.

**Fix.** The door [begins the transaction again](../locks-and-schema-changes.md) before its first query, and the session holds the locks in between.

**Test.** `sql/A-lock-table-at-repeatable-read-misses-the-writer-that-it-waited-for`, `lock_first.sql`, `TestInterleavedSessions`.

**Cost.** One trip to the server after a leading `LOCK`, and four above `READ COMMITTED`.
