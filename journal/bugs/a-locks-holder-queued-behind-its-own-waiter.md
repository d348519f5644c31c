# A lock's holder queued behind its own waiter

**How it showed.** On PostgreSQL 15, a transaction that had locked a table could not read it while another waited for that lock, and the door repeated the read without end. `SKIP LOCKED` likewise skipped a transaction's own row. On every version, one that had only written a table deadlocked with a waiting `LOCK TABLE` as soon as it took another mode.

**Found by.** An independent test of clients' records (a model's) found the first two. The script that was written for those found the deadlock.

**Cause.** Before PostgreSQL 17, a try for a lock's other mode fails if anybody is queued, and Tine took that for another's lock. And a table's lock is several advisory keys, of which a waiter kept the first while it waited for the next.

**Fix.** After a failed try, a transaction looks whether it is itself the only holder. One that has a table's stronger key does without the weaker. `lock_table` waits for one key while it holds no other. After three such waits it keeps what it gets, so that it cannot starve, and a holder's own `LOCK TABLE` can then still deadlock with it (`runtime_locks.sql`).

**Test.** `holders_and_waiters.sql`, and the cases `sql/*-on-postgresql-15-*-while-another-waits`.

**Cost.** A read of `pg_locks` before a wait for a table, and before 17 for a row that cannot be locked because it is shared. New readers pass a `LOCK TABLE` that waits only for writers, where PostgreSQL queues them.
