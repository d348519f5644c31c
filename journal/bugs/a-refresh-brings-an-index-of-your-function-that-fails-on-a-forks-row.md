# A refresh brought an index of the user's function that fails on a fork's row

**Showed.** A fork wrote a row, and main indexed a function that fails on it. The fork took main, and had both. So did a fork with the index that took the row.

**Found by.** Whoever fixed [the same for a branch's writes](a-branch-takes-a-row-on-which-an-index-of-your-function-fails.md).

**Cause.** A merge between branches cannot run the user's functions, and passed over an index that was not unique.

**Fix.** It is refused, as for a check or a unique index, if one side has such an index and the other lacks it and has written to the table. See `checkNewIndexes` and `indexRules` in `land`.

**What failed.** The first comparison of indexes took a renamed function for a new one, and refused a valid refresh. `ddl.HasComputed` now follows renames of columns and functions.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** Valid rows are refused too: `D-a-refresh-cannot-bring-an-index-of-your-function-to-a-forks-rows`. Merge into main, or drop the branch's own index and make it again afterwards.

**Not covered.** By reading: where both sides have the index, it is not computed on a row that `--combine` joins, nor again after its function is replaced. Nor is the target's index of a whole row computed on the source's rows.

**Tried afterwards.** Refreshes, and merges into a new fork of main, on a row host and on PostgreSQL 15. With the index on both sides, added columns, new partitions and a renamed function landed. Two that landed before are now refused, though nobody added an index: widening its column from `varchar` to `text`, and renaming a table whose whole row is indexed. Main also refuses such an index from a fork, so that fork has to drop it.

**Since then.** [Valid rows land](a-refresh-could-not-bring-an-index-of-your-function.md). See also [joined rows](a-branch-takes-a-joined-row-on-which-an-index-of-your-function-fails.md) and [replaced functions](a-refresh-brings-a-row-on-which-an-indexs-replaced-function-fails.md).
