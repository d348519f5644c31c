# A SHARE lock never got past writers that overlap

**How it showed.** In a fork, `LOCK TABLE … IN SHARE MODE` waited for as long as four sessions kept updating the table.

**Found by.** An independent test of the fixes to SQL (a model's).

**Cause.** It waited for the writers' key, let go, and only then set its mark. Those who had queued behind it always came in between.

**Fix.** It holds that key, as a session's lock, until the mark is set. A writer that wakes to find the mark lets go before it waits (`share_table`, `queue_to_write`).

**Test.** `sql/C-lock-table-in-share-mode-never-gets-past-writers-that-overlap`

**Cost.** None for a writer that does not wait.
