# A dropped table came back if the merge's base had taken a child with `--since`

**Showed.** Main and a fork both had an ancestor's table, and a third branch that had taken the ancestor's child without it. Main dropped the table. The fork's merge made it again, with no conflict.
If the fork dropped it, its merge left it on main. Without `--since` the drop held, either way.

**Found by.** Whoever fixed [the same for `--combine`](combine-loses-an-undoing-if-its-base-took-a-child-with-since.md), by reading. The tester of the known issues made it happen.

**Cause and fix.** Those of [a dropped column that returned](a-dropped-column-returns-if-the-base-took-a-child-with-since.md).

**Test.** The script of this name in `test/bugs/merges`.
