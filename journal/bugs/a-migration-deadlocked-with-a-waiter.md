# A migration deadlocked with a waiter

**Showed.** A transaction updated a row and then made a table. It failed with `40P01` if another session waited for that row.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** The waiter already shared the branch's writers' lock, which DDL needs whole.

**Fix.** A transaction takes that lock only after the first row or table for which it waits. A large `TRUNCATE` that cannot soon have it removes the rows one by one. A waiter that has already written, or whose plain `INSERT` waits for a key, still deadlocks.

**Test.** `sql/D-a-migration-deadlocks-with-a-writer-that-waits-for-its-row`, `TestInterleavedSessions`.

**Cost.** A large `TRUNCATE` beside an open writer is as slow as a `DELETE`.
