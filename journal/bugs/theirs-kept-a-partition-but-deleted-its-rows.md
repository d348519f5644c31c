# Theirs kept a partition but deleted its rows

**Showed.** A fork dropped a partition that main had renamed or indexed. Theirs settled the conflict, and the partition stayed, empty. If it was main's own and renamed, there was no conflict at all.
Also, a refresh conflicted over a partition that both sides had dropped, if the fork had a new table like it.

**Found by.** The tester of [the fix for a fork's own partition](a-drop-is-missed-if-main-detached-and-renamed-the-forks-partition.md). The form with an index was found while fixing it.

**Cause.** A branch's drop of a partition also deletes its rows, and those deletions landed whatever was chosen. A partition found by its OID in the same table passed for unmoved. The search for a lookalike also ran in a branch, which cannot rename a partition.

**Fix.** `checkDroppedPartition` in `land/losses.go` reports each such partition. If it stays attached, theirs leaves out the source's changes to the table's rows, and the conflict says so. If the source has also rewritten the table, neither side can be taken. In a branch, only a partition of the same table and bounds is a lookalike.

**Test.** In `test/bugs/merges`: `A-theirs-keeps-a-renamed-partition-but-deletes-its-rows`, `A-theirs-keeps-an-indexed-partition-but-deletes-its-rows`, `B-a-drop-is-missed-if-main-renamed-its-own-partition` and `D-a-refresh-conflicts-over-a-partition-that-both-dropped-if-the-fork-has-a-table-like-it`.

**Cost.** Theirs also leaves out what the source wrote to the other partitions. To land that, drop the partition in the target instead. Leaving out only the deletions was given up on reading: a receipt could not record it.

**What failed.** At first only main was searched. But a fork's own partition can land, be renamed on main, and come to a second branch, into which the fork then merges its drop. That branch kept it, empty, as `B-a-second-branch-keeps-a-renamed-partition-empty` showed. The price is a conflict if both sides drop a partition, and the target makes another with its bounds.

**Tried afterwards.** A tester ran some 25 histories, with and without a key, through refreshes, siblings, children, a foreign key and reverts. Theirs kept the rows, and later writes over what was left out were conflicts. Two things broke. If the fork takes main before it lands, a renamed partition comes back to it empty, and its merge then empties main's without a conflict, as before the fix. And if main has dropped the partition too and given its name to one with other bounds, theirs left out the fork's rows needlessly.
The first is now a conflict of the refresh (`B-a-refresh-brings-back-a-dropped-partition-that-main-renamed`), but only for a partition that main made. For the second, which the fix had caused, a partition of that name with other bounds is no longer taken for main's own (`D-theirs-leaves-out-a-forks-rows-if-main-gave-a-dropped-partitions-name-to-another`).

**Tried afterwards.** A tester ran twelve histories on the last two changes, and on a build from before them. A refresh over a dropped partition that main had renamed was a conflict, also by way of a sibling, and theirs on landing kept its row. None became worse. One thing broke on both: if main has attached the partition again with other bounds, theirs leaves it detached on main, so the table no longer shows its rows.
