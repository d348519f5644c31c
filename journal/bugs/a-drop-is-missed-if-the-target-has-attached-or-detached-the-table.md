# A drop was missed if the target had attached or detached the table

**Showed.** A merge made a table, and main then attached it as a partition. The revert exited 0 and changed nothing. So did that of a partition which main had since detached, and the merge of a fork that had dropped either.

**Found by.** The tester of merges and reverts. The ordinary merge showed while the revert was traced.

**Cause.** To the merge of schemas, an attached table is a dropped one and a new partition, and a detached partition the reverse. So both sides seemed to have dropped it.

**Fix.** It is a conflict if what the source drops lives on in the target as part of another table, or as its own (`checkMovedDrops` in `land/losses.go`). Theirs keeps it.

**Test.** The script of this name in `test/bugs/merges`. `TARGET=work` runs it in a branch.

**Cost.** One more conflict, which ours cannot settle: drop the table in the target. The first fix went by OIDs alone, and missed a table that the source had made and landed earlier. Such a one is recognised by its name. So it [was missed](a-drop-is-missed-if-main-attached-and-renamed-the-forks-table.md) if the target had renamed it too, and a new partition with a dropped table's name conflicts.

**Tried afterwards.** Its case passes in a branch on a row host. Among sixteen other pairs of changes, each as a merge and a refresh, it made [one needless conflict](a-drop-on-both-sides-conflicts-with-a-new-partition-of-that-name.md). A table that the source had dropped and made again was lost if main had attached the old one, as before this fix.
