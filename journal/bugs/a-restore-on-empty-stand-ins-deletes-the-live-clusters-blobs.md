# A restore on empty stand-ins deleted the live cluster's blobs

**Showed.** A restore was rehearsed on a copy of the database, but on the live cluster's stand-ins, which held no blob. It started. The live cluster then acknowledged an object in a fork, the restored one discarded its copy of that fork, and the object could no longer be read.

**Found by.** Whoever fixed [rehearsals on live stores](a-rehearsed-restore-takes-a-stopped-clusters-tree.md), by reading.

**Cause.** A set that had outlived the backup was refused only if it held a blob, so that a cluster with only rows could be restored on it. Both clusters then owned it.

**Fix.** Before a cluster first stores or deletes a blob, it bids for the set under a name that a restore changes. Only one name gets it, and the other cluster is refused every put and delete.
A restore refuses a set that has outlived the backup and is held. On a true copy it takes over whatever title the copy shows.

**Not done.**

- Refusing every set that has outlived the backup. A cluster with only rows is restored on its own set, by 0.4.0's manual and in several cases.
- Having the live cluster defend its set, as it does a tree. One that is only paused would come back and store blobs.
- Listing the marks as blobs are listed. That waits for a silent server, and would have done so in a cluster's first write. The list now needs only enough servers to meet every quorum.

**Test.** `test/bugs/operating/A-a-restore-on-empty-stand-ins-deletes-the-live-clusters-blobs`; `TestASetThatARestoreSharesGoesToTheFirstToUseIt`

**Cost.** A node's first blob waits for a list of marks, and a cluster's first for two puts more. If a rehearsal stores a blob first, it is the live cluster that needs a new, empty set.
A set that has been used and is empty again is now refused to a restore.

**Tried afterwards.** With three nodes: a restore of rows alone on the live set, first puts with a stand-in of each set paused, restores of restores with blobs, a restart with a wiped node, and an older backup again. All held, and a used live set was refused.
