# In a pod, a reset corrupted a busy SQLite database

**How it showed.** With the mount process in a PID namespace of its own, 75 of 75 resets left a local mount's database damaged, or with stepped-over rows.
In any local mount, an idle connection could keep its schema or cache and commit from them, and a reader could see both sides.

**Found by.** An independent test (a model's).

**Cause.** A move edited the files in place. The mount found the transactions to refuse in `/proc/locks`, which leaves out processes that it cannot see, and an idle connection has no lock.

**Fix.** A move [replaces the database](../replacing-sqlite-databases.md).

**Tests.** `TestSQLiteThroughResets` and `test/bugs/files/A-in-a-pod-a-reset-corrupts-an-sqlite-database-that-is-being-written`

**Cost.** Programs must connect again once a move has changed their database.
