# A socket refused connections after a rebase

**How it showed.** A server's socket in the tree stopped, in both kinds of mount.

**Found by.** An independent test of the mounts (a model's).

**Cause.** Its inode number changed, and the kernel finds a listener by that.

**Fix.** Merges and rebases keep numbers: [a file keeps its identity](../a-file-keeps-its-identity.md).

**Test.** `test/bugs/files/D-a-socket-in-the-tree-refuses-connections-after-a-rebase`

**Cost.** See that entry.
