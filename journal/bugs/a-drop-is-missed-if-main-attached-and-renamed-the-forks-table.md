# A drop is missed if main has attached and renamed the fork's table (open)

**Showed.** A fork made a table and landed. Main attached it as a partition and renamed it, and the fork dropped it. The fork's next merge landed with no change and no conflict. Without the rename it is a conflict.

**Found by.** Whoever fixed [the same without the rename](a-drop-is-missed-if-the-target-has-attached-or-detached-the-table.md), by reading. The tester of the known issues made it happen.

**Cause.** What a merge has made on main has another OID there. So `checkMovedDrops` in `land/losses.go` can know such a partition only by its name.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
