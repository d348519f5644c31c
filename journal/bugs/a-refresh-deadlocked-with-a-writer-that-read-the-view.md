# A refresh deadlocked with a writer that read the view

**How it showed.** In a fork, a transaction wrote any table and then read a materialized view that another had begun to refresh. One got `40P01`. No release had this.

**Found by.** An independent test (a model's) of the fix by which a refresh waits for readers.

**Cause.** The refresh held the view's lock while it waited, as a schema change, for the branch's writers.

**Fix.** It holds neither lock while it waits for the other (`tine_run.lock_refreshed`). Where that cannot be done it passes the readers, as 0.6.0 always did.

**Test.** `sql/D-refresh-deadlocks-with-a-transaction-that-has-written-anything-and-then-reads-the-view`, `refresh_locks.sql`

**Cost.** On a busy branch it may wait up to eight times.
