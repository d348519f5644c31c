# A transaction lost its advisory lock when connections ran short

**How it showed.** Two transactions of a fork each took `pg_advisory_xact_lock`, read a counter and added one. Both committed the same number.

**Found by.** The promise check, as `lock`, with PostgreSQL's stock limits.

**Cause.** The query that takes such a lock counted as a plain read. A transaction that has only read gives its connection up to a crowded pool, by a rollback, and that ended the lock.

**Fix.** Such a query keeps its transaction's connection (`session/park.go`).

**Test.** `TestATransactionKeepsItsAdvisoryLockWhenBackendsRunShort`

**Cost.** Such a transaction needs a connection as a writer does, and its later reads get no kept answers. Each read's translation is searched for two names.
