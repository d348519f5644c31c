# A revert left a partition that main had renamed

**Showed.** A merge made a partition, and main renamed it. The revert reported success, and the partition stayed. Release 0.4.0 does the same.

**Found by.** A tester, who saw it once.

**Cause.** A revert drops the partition as a merge would, and a partition under another name looked as if both sides had dropped it.

**Fix.** `checkDroppedPartition` in `land/losses.go`, which was added for merges, makes it a conflict in a revert too. To be rid of the partition, give it its old name before the revert, or drop it by hand.

**Test.** `test/bugs/merges/B-a-revert-leaves-a-partition-that-main-has-renamed`. A branch cannot rename a partition.

**Cost.** None.
