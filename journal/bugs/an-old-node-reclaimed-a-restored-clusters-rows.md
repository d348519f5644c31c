# An old node reclaimed a restored cluster's rows

**Showed.** A machine hung, and a backup was restored with the stores at their old addresses. When the machine woke, the restored cluster's snapshot changed.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Both clusters have one secret, and the database seemed to have the old one's latest cut, since it had pruned that far. The old node then pruned by its own list of cuts.

**Fix.** Each database records its cluster's number, which a restore changes, and every new connection of a store checks it.

**Test.** `test/bugs/operating/A-an-old-node-that-wakes-after-a-restore-reclaims-the-restored-clusters-rows`.

**Cost.** One query for each new connection.
