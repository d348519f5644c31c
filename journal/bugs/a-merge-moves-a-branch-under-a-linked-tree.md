# A merge moved a branch under a linked working tree

**How it showed.** Main checked a branch out with `git worktree add`. A fork's commit to that branch landed, and the next commit in that tree undid it.

**Found by.** An independent test of git under real use (a model's).

**Cause.** The refusal existed, but counted only if the files could not land as they were, and that test looked at the main tree alone.

**Fix.** The test covers each linked tree of either side.

**Test.** `test/bugs/merges/A-a-merge-moves-a-branch-under-mains-linked-worktree-whose-next-commit-undoes-the-winner`.

**Cost.** None.
