# A local mount past the limit on names could not remove them

**Showed.** Once a local mount had accepted more names than its branch may have, every change failed with `EDQUOT`, removals too, and so did a sync and a merge.

**Found by.** Whoever tried to break the [limit](many-names-in-one-fork-take-a-node-past-its-memory.md), which brought it.

**Cause.** A local mount sends batches in order, each an exact past state. The refused one stayed first.

**Fix.** The mount refuses the change itself (`local/room.go`). It is told what room the branch has, and overestimates what each change takes. When that may have run out, it sends all and asks again.
An owner's commits may pass the limit by an eighth, which pays for removals and for what the mount cannot foresee.

**Test.** `test/bugs/files/D-a-local-mount-past-the-limit-on-names-cannot-remove-them`.

**Cost.** A new call, `file/1/room`. Writers wait for a commit about every 90,000 new files, and more often near the limit.

**What is left, or did not work.** Admitting removals was not enough, since they queue behind the refused batch. Joining batches would pass the limit on one commit.
Objects that took the room meanwhile [still stalled the mount](objects-that-take-the-room-stall-a-local-mount.md).

**Tried afterwards.** Four writers filled a mount to the limit. Every accepted file read back, a refused overwrite left the old contents, and a mapped write, a sync, a fork, removals and the merge worked. At the limit, appends and `chmod` are refused too, until files are removed.
