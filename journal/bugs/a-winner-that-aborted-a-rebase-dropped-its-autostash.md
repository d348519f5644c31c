# A winner that aborted a rebase dropped its autostash

**How it showed.** An engineer's `git rebase --autostash` had stopped on main. A winner ran `git rebase --abort` and `git reset --hard`, and landed with no conflict. Nothing named the engineer's edits any more.

**Found by.** An independent test (a model's). It also lost an edit that only ended a file's last line.

**Cause.** An autostash is in no file of the working tree, and in no list of stashes. Lines are compared without their ends.

**Fix.** A merge that removes or replaces an autostash conflicts, and so does one that takes back such a line end.

**Test.** The shapes `autostash` and `last-line-end` of `TestNoMergeRemovesWhatMainHasNotCommitted`, in `test/combine`.

**Cost.** None.
