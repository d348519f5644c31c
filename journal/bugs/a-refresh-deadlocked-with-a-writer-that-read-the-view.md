# A refresh deadlocked with a writer that read the view

**How it showed.** In a fork, a transaction wrote any table and then read a materialized view that another had begun to refresh. One got `40P01`. No release had this.

**Found by.** An independent test (a model's) of the fix by which a refresh waits for readers.

**Cause.** The refresh held the view's lock while it waited, as a schema change, for the branch's writers.

**Fix.** The view's lock is taken out. Holding neither lock while waiting for the other was built first, and ended the deadlock. But a reader that has waited must be run again, so a `COPY`, a `FETCH` and a procedure that had committed still failed.

**Test.** `sql/D-refresh-deadlocks-with-a-transaction-that-has-written-anything-and-then-reads-the-view`, `sql/D-a-copy-a-procedure-or-a-fetch-that-waits-for-a-refresh-fails`

**Cost.** A refresh and its readers did not wait for each other, until [a third attempt](a-refresh-neither-waited-for-a-reader-nor-held-one-up.md).
