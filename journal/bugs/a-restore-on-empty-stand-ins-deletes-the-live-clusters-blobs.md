# A restore on empty stand-ins deletes the live cluster's blobs (open)

**Showed.** A restore was rehearsed on a copy of the database, but on the live cluster's stand-ins, which held no blob. It started. The live cluster then acknowledged an object in a fork, the restored one discarded its copy of that fork, and the object could no longer be read.

**Found by.** Whoever fixed [rehearsals on live stores](a-rehearsed-restore-takes-a-stopped-clusters-tree.md), by reading.

**Cause.** A set that has outlived the backup is refused only if it holds a blob, so that a cluster with only rows can be restored on it. Both clusters then own it.

**Not fixed.** Refusing an empty set was rejected for that reason, and nothing else was tried. Give a rehearsal stand-ins of its own.

**Test.** `test/bugs/operating/A-a-restore-on-empty-stand-ins-deletes-the-live-clusters-blobs`, marked as open.
