# A revert conflicts if its merge made and filled a partition without a key

**Showed.** A merge gave a table without a key a new partition, with rows. Its revert was refused for each of them: "the target no longer has this row". Release 0.4.0 does the same.

**Found by.** Whoever tried reverts of [a renamed partition](a-revert-left-a-partition-that-main-had-renamed.md).

**Cause.** The revert drops the partition, and then finds its rows missing. A merge leaves out the removals that go with a partition, by `Vacated`. The template `replaced`, which gives a revert its rows, did not heed that.

**Fix.** In a revert, `Vacated` is written over the columns of main's history, and `replaced` heeds it.

**Test.** The script of this name in `test/bugs/merges`.
