# A local mount dropped a truncate that had waited for a rebase

**How it showed.** `truncate` and `chmod` succeeded, and the synced branch had neither.

**Found by.** An independent review of the design (a model's).

**Cause.** Main had replaced the file. Only `write` asked whether its node had outlived the move.

**Fix.** Every change of a node asks in one place, after its wait (`admitTo`). The kernel repeats a call by path that is refused as stale.

**Test.** `test/bugs/files/A-a-local-mount-acknowledges-and-drops-a-truncate-that-waited-for-a-rebase`

**Cost.** None.
