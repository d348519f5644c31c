# One `--since` merge blocked other forks' refreshes

**Showed.** The check of the promises, seed 41: after such a merge into main, unrelated forks were refused main's next rewrite of a table that they had copied. 0.4.0 does not do that.

**Found by.** The check of the promises.

**Cause.** Any gap of the source's in all of a branch's writes counted as one in that table, also where the target had seen those writes no more than the source had.

**Fix.** Only a gap counts that is in a branch of which the target has anything, and that the target does not share.

**Test.** `test/bugs/merges/D-a-since-merge-blocks-other-forks-refreshes`.

**Cost.** None.

**Tried afterwards.** In 20 histories no rewritten table was overwritten without a conflict. They did show [a false conflict](a-reloaded-table-passed-through-a-sibling-conflicts-falsely.md).
