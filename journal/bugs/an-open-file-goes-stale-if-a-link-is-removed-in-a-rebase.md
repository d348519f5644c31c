# An open file went stale if its other link was removed during a rebase

**How it showed.** Its descriptor kept the old contents.

**Found by.** An independent test of the mounts (a model's).

**Cause.** The removal committed in the new branch before the mount had learnt the file's new number.

**Fix.** Merges and rebases keep numbers: [a file keeps its identity](../a-file-keeps-its-identity.md). The code that learnt new numbers is gone.

**Test.** `test/bugs/files/B-an-open-file-goes-stale-if-its-other-link-is-removed-during-a-rebase`

**Cost.** See that entry.
