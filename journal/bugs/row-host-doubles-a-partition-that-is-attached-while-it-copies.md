# A row host doubled a partition that was attached while it copied

**How it showed.** Later forks on the host had those rows twice.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The COPY was planned after the attach and read in the snapshot from before, and the ledger then added the rows again. Only the staged copy checked.

**Fix.** Every copy checks its partitions, and for unseen rewrites, and starts again. The upgrade copies partitioned tables with no key again.

**Test.** `test/bugs/main/B-row-host-doubles-a-partition-that-is-attached-while-it-copies`

**Cost.** That one copy.

**Tried afterwards.** A cluster that 0.4.0 made with a row host was upgraded: its forks read as before, and merged. `TestTheUpgradeToFormat5MendsWhatAHostCopiedWrongly` now covers the upgrade's step.
