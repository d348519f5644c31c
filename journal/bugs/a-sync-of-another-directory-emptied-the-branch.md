# A sync of another directory emptied the branch

**How it showed.** With `--state`, a sync from a subdirectory, or from a sandbox that had started again with an empty one, removed every other file and exited 0.

**Found by.** Independent tests of the clients and of a user's week (a model's).

**Cause.** The state did not know its directory.

**Fix.** It has the root's inode and time of birth. Another directory is refused, unless it has one of the very files, or all of them unchanged. `--moved` is the way on for a copy that was then edited.

**Test.** `test/bugs/files/A-a-sync-from-a-subdirectory-with-its-state-elsewhere-removes-the-rest-of-the-tree`, `A-a-sync-of-a-directory-that-was-never-checked-out-empties-the-branch`, and `TestACheckoutThatIsCopiedAwayFromItsState`.

**Cost.** A checkout with `--state` that is restored from an image and edited needs `--moved` once.
