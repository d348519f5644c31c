# A stalled append tore if the mount process could not see its mount

**Showed.** The mount process was in a PID namespace of its own. Its mount was bound elsewhere, and removed from its first path. A `writev` of 3 MiB that stalled landed in two pieces, with another mount's line between. With the first path left in place it was whole.

**Found by.** Whoever fixed [the same for a mount in its place](an-append-from-another-pid-namespace-tears-when-it-stalls.md), by reading. The tester of the known issues made it happen.

**Cause.** The helper that learns when a write has ended had to reach the file by the mount's path. If it could not, the draft was committed after 250 ms.

**Fix.** From Linux 5.15 on, a FUSE device that is in use can be mounted again (`fuse_get_tree`). If the helper does not find the mount, the mount process makes one that is in no namespace, sends the helper there, and closes it (`mount/sharedfs/append_lock.go`). So a plain `umount` still works.

**What did not work.** These were weighed, and not built:

- A notice of a removal takes the file's lock, and needs no path. But it first drops the name, which detaches what is bound there, and so works only once.
- If the helper were sent the device, a copy could wait in its socket, and keep a killed mount process's requests from failing.

**Test.** `test/bugs/files/B-a-stalled-append-tears-if-the-mount-process-cannot-see-its-mount`. Six threads also appended beside listings and renames in such a mount. No descriptor was left, and the process ended at a plain `umount` just after a `close`.

**Cost.** None seen. Such a `close` went from 260 to 10 ms.

**Later.** A mount process that is not root's may not call `fsopen`, and an older kernel refuses. There a piece that fills its request is now held all the same, and [the rest cannot be](../limits-of-fuse.md#appends-that-the-kernel-cuts).

**Tried afterwards.** While a probe held the second mount, the mount process was killed once, and the mount was unmounted once. Nothing hung. The killed append left nothing, and the other was whole. User namespaces were not tried.
