# A landing ignored git's locks

**How it showed.** A running `git add` or `git commit` wrote its old index over the merged one, and the next commit undid the winner.

**Found by.** An independent test of the mounts (a model's).

**Cause.** Locks counted only if the repositories had diverged. The default mount knew a new index only by its inode number, and the local mount had no guard.

**Fix.** One guard for every landing (`merge/locks.go`). Both mounts refuse the lock to a git whose index has been replaced (`gitindex.go`).

**Test.** `test/bugs/files/A-a-merge-ignores-gits-lock-*`, `test/bugs/files/A-a-commit-that-*`, `TestOnlyALockWithAHolderBarsALanding`

**Cost.** A lock over 10 s old refuses a plain merge too. A move that replaces an index takes 10 ms more in a local mount.
