# A merge dropped the own index of a partition with new bounds

**How it showed.** After the merge main lacked the partition's unique index, and took duplicates.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** While it was detached, the partition was both a table and a partition in the merged schema. The table's index counted as staying, and was then dropped for the attach.

**Fix.** `Build` takes such a table for the partition alone.

**Test.** `test/bugs/migrations/B-merge-drops-the-own-index-of-a-partition-with-new-bounds`.

**Cost.** None.
