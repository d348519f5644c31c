# A local mount past the limit on names cannot remove them

**Shows.** Once a local mount has accepted more names than its branch may have, every change fails with `EDQUOT`, removals too, and so do a sync and a merge.

**Found by.** Whoever tried to break the [limit](many-names-in-one-fork-take-a-node-past-its-memory.md), which brought it.

**Cause.** A local mount sends batches in order, each an exact past state. The refused one stays first.

**Open.** No fix was built. Admitting removals is not enough, since they would queue behind that batch: the mount has to merge the two, or know the limit before it accepts a name. The limit stays, since without it one branch can take a node's memory.

**Test.** `test/bugs/files/D-a-local-mount-past-the-limit-on-names-cannot-remove-them`, which is expected to fail.
