# Two mounts held one lock after a rebase

**How it showed.** An update under `flock`, and an SQLite commit, were lost.

**Found by.** An independent review of the design (a model's).

**Cause.** A claim goes by inode number. Its holder renewed the old number's, and a second mount took the new one's.

**Fix.** Merges and rebases keep numbers: [a file keeps its identity](../a-file-keeps-its-identity.md).

**Test.** `test/bugs/files/A-a-rebase-lets-two-mounts-hold-one-lock-and-an-update-is-lost`, `test/bugs/files/A-sqlite-loses-a-commit-of-a-second-mount-after-a-rebase`

**Cost.** See that entry.
