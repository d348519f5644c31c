# A revert conflicts if its merge made and filled a partition without a key

**Showed.** A merge gave a table without a key a new partition, with rows. Its revert was refused for each of them: "the target no longer has this row". Release 0.4.0 does the same.

**Found by.** Whoever tried reverts of [a renamed partition](a-revert-left-a-partition-that-main-had-renamed.md).

**Cause.** The revert drops the partition, and then finds its rows missing. A merge leaves out the removals that go with a partition, by `Vacated`. The template `replaced`, which gives a revert its rows, does not heed that.

**Open.** `replaced` needs that condition over the columns of main's history, where `Vacated` is written for a branch's versions. That was not tried. Taking theirs for each row completes the revert, with the right rows.

**Test.** The script of this name in `test/bugs/merges`.
