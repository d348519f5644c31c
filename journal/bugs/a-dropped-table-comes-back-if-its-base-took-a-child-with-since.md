# A dropped table comes back if the merge's base took a child with `--since` (open)

**Showed.** Main and a fork both had an ancestor's table, and a third branch that had taken the ancestor's child without it. Main dropped the table. The fork's merge made it again, with no conflict.
If the fork dropped it, its merge left it on main. Without `--since` the drop held, either way.

**Found by.** Whoever fixed [the same for `--combine`](combine-loses-an-undoing-if-its-base-took-a-child-with-since.md), by reading. The tester of the known issues made it happen.

**Cause.** By reading: `tips` in `manifest/common.go` makes one pass. The ancestor's cut gives way to the child's, and that to the third branch's, which does not hold the ancestor's. So the schema's base lacks the table.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
