# A drop on both sides conflicts with a new partition of that name (open)

**Showed.** Main and a fork both dropped a table, and main made a partition with its name. The merge was a conflict, which said that main had attached the table. So was a refresh with the sides exchanged. Both landed before [the fix for missed drops](a-drop-is-missed-if-the-target-has-attached-or-detached-the-table.md).

**Found by.** Whoever made that fix, by reading. Its tester made it happen.

**Cause.** `checkMovedDrops` in `land/losses.go` falls back on the name, and so takes the new partition for the old table.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
