# A drop is missed if main has attached and renamed the fork's table

**Showed.** A fork made a table and landed. Main attached it as a partition and renamed it, and the fork dropped it. The fork's next merge landed with no change and no conflict. Without the rename it is a conflict.

**Found by.** Whoever fixed [the same without the rename](a-drop-is-missed-if-the-target-has-attached-or-detached-the-table.md), by reading. The tester of the known issues made it happen.

**Cause.** What a merge has made on main has another OID there, and a partition's description does not say where it came from. So `checkMovedDrops` in `land/losses.go` knew it only by its name.

**Fix.** It finds that OID in main's earlier descriptions of the table, and the drop is a conflict.

**Wrong guess.** That the latest cut of main which the source has would hold the table. That cut is older than the merge.

**Test.** The script of this name in `test/bugs/merges`.

**Not covered.** [The same after reclaim, and a partition that main has detached and renamed](a-drop-is-missed-once-an-attached-tables-description-is-reclaimed.md).

**Cost.** One query for each table that the source made, landed and dropped, if the target no longer has it as a table.
