# Nodes that were put back in time showed one fork another's rows

**How it showed.** A new fork got the id, and so the rows, of one that the manifest had forgotten.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Nodes checked only that the database was not behind the manifest.

**Fix.** A node refuses to start on a database that has been pruned beyond the manifest's horizon, which is committed first. That misses the last few seconds. So if the first node to start finds a cut that the manifest lacks, ids of branches and tokens skip ahead, as after a restore.

**Test.** `test/bugs/core/A-nodes-put-back-in-time-show-one-fork-anothers-rows`; `test/bugs/core/A-nodes-put-back-by-a-moment-show-one-fork-anothers-rows`

**Cost.** They also skip if every node stopped during a fork. The rows of a fork that was forgotten in those seconds are never reclaimed.
