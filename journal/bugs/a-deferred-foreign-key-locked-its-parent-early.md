# A deferred foreign key locked its parent early

**How it showed.** In a fork, two transactions that each added a child and then locked its parent deadlocked, and `SKIP LOCKED` passed over such a parent. All of Django's keys are deferred.

**Found by.** An independent test of applications in forks (a model's).

**Cause.** A shortcut: the key was checked at once, and put off only if that failed. The check locks the parent, which PostgreSQL does at the commit.

**Fix.** A deferred key's check is always put off, and that of a set as one event. A direct write is a whole transaction, and keeps the shortcut.

**Test.** `sql/B-a-deferred-foreign-key-locks-its-parent-early-so-skip-locked-misses-it`, `sql/D-two-transactions-that-add-a-child-under-a-deferred-key-and-lock-its-parent-deadlock`, `deferred_key_locks.sql`

**Cost.** With one such key, the server's CPU for an insert in a block rose from 0.30 to 0.57 ms, and for 50,000 rows with as many parents from 0.49 to 0.78 s. Those are medians of three runs on a busy machine.
