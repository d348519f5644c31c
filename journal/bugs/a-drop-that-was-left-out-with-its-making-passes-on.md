# A drop that was left out or reverted with its making passed on

**Showed.** A branch added a column, was forked, and dropped it. Another branch took all that and reverted it, or left the table out. Its merge into the fork dropped the column there.

**Found by.** Whoever fixed the receipts, in random histories.

**Cause.** A gap's pieces say how its two ends differ, which here is not at all. The base lies in between, and has the column.

**Fix.** If the target has only the first part of a stretch that the source has left out whole, the merge also reads what the two shared before it. A change that only undoes that first part is a conflict (`Partway`).

**Test.** `test/bugs/merges/B-a-drop-that-was-reverted-with-its-making-passes-on`.

**Cost.** Such a merge reads one more schema.

**With `--exclude`.** A table that shows no change left no gap, so the fix found none. A gap in the table's rows was weighed, and not built: each later rewrite of it would be a false conflict.
Now the gap names the table in a field that only this check reads (`Definitions`), if the source has changed any schema. The test is the script of this name in `test/bugs/merges`.

**Tried afterwards.** After a revert, a fork that had only the first of two additions took the reverter with no conflict, and kept its column. The new conflict also comes over a table that main made and dropped, when a fork that reverted that refresh is merged into one forked in between. That merge used to land.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
