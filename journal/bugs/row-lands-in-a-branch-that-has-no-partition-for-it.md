# A row landed in a branch that had no partition for it

**Seen.** One fork dropped a partition, and took another's row in that range.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A merge into a branch had no rule for routing.

**Fix.** Where the two sides' partitions differ, each row that lands must fit a leaf of the target's. When the source drops a partition, so must each row that the target keeps.

**Test.** The script, and "a dropped partition that the fork wrote" in `TestARefreshLeavesAForkWhole`.

**Cost.** In that second case ours no longer settles the conflict while the target has rows in the range: delete them first.
