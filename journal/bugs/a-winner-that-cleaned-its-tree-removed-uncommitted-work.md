# A winner that cleaned its tree removed an engineer's uncommitted work

**How it showed.** An engineer had an uncommitted line on main. A fork ran `git reset --hard`, committed a change to another file, and landed. The line was gone, with exit 0. So were untracked files after `git clean`, and stashes.

**Found by.** An independent test of losses (a model's).

**Cause.** The only guard was in the join of repositories, and applied only if main's had changed too.

**Fix.** Every merge into main compares each working tree that it touches with the result. See [the design](../uncommitted-work.md).

**Test.** `TestNoMergeRemovesWhatMainHasNotCommitted` and `TestRandomWinnersRemoveNoUncommittedWork`, in `test/combine`.

**Cost.** One more read of the index, and of the trees above each changed path.
