# A reset corrupted an SQLite database that was being written

**How it showed.** In a default mount, in WAL mode or with a rollback journal, a fork's copy was malformed within some tens of resets.

**Found by.** An independent test of the mounts (a model's).

**Cause.** The rest of a transaction landed on the snapshot. Drafts that were begun after the mount's warning were kept, a lock could be granted while the kernel had the old index, and nothing barred a transaction with a rollback journal.

**Fix.** A reset voids all drafts of a database's files. A transaction that has its lock then changes none of them until it has unlocked. See [SQLite across a reset](../sqlite-across-a-reset.md).

**Tests.** `TestAnSQLiteTransactionDoesNotOutliveAReset`, `test/bugs/files/A-a-reset-corrupts-an-sqlite-database-*`

**Cost.** A connection with `locking_mode = EXCLUSIVE` must be reopened before it can write.
