# A cleaned file undid a commit in a linked working tree or a submodule

**How it showed.** A fork inherited an uncommitted edit and ran `git checkout`. Main committed the edit. The merge took it out of main's file.

**Found by.** An independent test of git under real use (a model's).

**Cause.** The [layers](../git-in-layers.md) were merged only where `.git` is a directory that can be read, and without the flag only if the target's index had changed.

**Fix.** Every other working tree has its three indexes compared, in any format. A file that one side has staged and left alone, and that the other has changed, is then put to the layers. It is a conflict if they object, or cannot read the repository.

**Test.** `test/bugs/merges/A-a-fork-that-cleans-a-linked-worktree-or-submodule-undoes-what-main-has-committed-there`, and `TestNoKindOfWorkingTreeLosesWhatTheOtherSideHasCommitted`.

**Cost.** A merge that brings an index scans it and the base's once more. With a split index, or SHA-256, an edit on top of such work is a conflict too.
