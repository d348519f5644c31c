# A local mount died when a new file's directory was renamed

**Showed.** `mkdir d; echo x > d/f; mv d e` left the mount answering `ESTALE`, with its later changes dropped.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The reply to a commit lists nothing below a directory that has moved. The mount took a file that it did not find there for proof that the branch had been taken from it.

**Fix.** It asks for each file that the reply lacks. If one is really missing it keeps the batch and sends it again; only a door's `disowned` or `discarded` ends the mount.

**Test.** The script of this name, and `TestLocalMountRenamesDirectoriesOfUnsentFiles`, which is seeded and compares with a plain directory.

**Cost.** One more call for each unsent file in a renamed directory.

**Tried afterwards.** 830 random writes, renames, links and removals in two default mounts, or a local one and a default one, beside readers that kept files open, each compared in the other mount with a plain directory. None differed.
