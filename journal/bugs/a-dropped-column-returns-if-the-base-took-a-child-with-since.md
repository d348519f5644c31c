# A dropped column returned if the base had taken a child with `--since`

**Showed.** Main and a fork both had an ancestor's column and index, and a third branch that had taken the ancestor's child without them. Main dropped the column, and the fork the index. The fork's merge brought the column back and kept the index, with no conflict.

**Found by.** Whoever fixed [the same search for joins](combine-loses-an-undoing-if-its-base-took-a-child-with-since.md), by reading.

**Cause.** In the search for the schema's base, the ancestor's cut gave way to the child's, and that to the third branch's, which does not hold the ancestor's.

**Fix.** The search is repeated after any pass in which a cut gave way (`tips` in `manifest/common.go`).

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** Such a merge reads one more schema for its base.

**Tried afterwards.** It held in eight variants: either order of the two merges into main, either side dropping the column, and a merge or a refresh.
