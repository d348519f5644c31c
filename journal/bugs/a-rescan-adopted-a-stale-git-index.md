# A rescan adopted a stale git index

**How it showed.** After `git status` in the real tree, a winner landed and `tine status` advised a rescan. The next commit on main deleted the winner's files.

**Found by.** An independent test (a model's), in 0.6.1.

**Cause.** Git's refresh of its index counted as an outside change, and in a rescan the outside always won.

**Fix.** [An index is compared by what it stages](../git-in-the-real-tree.md), and a rescan refuses one that may be stale.

**Test.** `TestARefreshOfGitsIndexIsNoOutsideChange`, `TestARescanAdoptsNoIndexThatWouldUndoACommit`.
