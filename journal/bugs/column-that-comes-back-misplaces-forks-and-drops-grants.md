# A column that comes back is misplaced in forks, and costs partitions their grants

**How it showed.** A revert put a middle column back in its place on main. A fork that then took main had it last, so `SELECT *` differed and a partition could not be named.
And a partition's grants on the later columns were gone from main.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A merge into a branch put each new column last. The revert adds the later columns again, and gave back their privileges on the table alone.

**Fix.** A branch takes its source's order if that has a new column ahead of one that the branch did not add. Partitions get their privileges back too.

**Test.** `TestAForkTakesAColumnBackInItsPlace`, and "a partitioned table's middle column" in `TestMigrationsOfSeveralSteps`.

**Cost.** None.
