# An append from another PID namespace tore when it stalls

**Showed.** With the mount process in a PID namespace of its own, a `writev` of 3 MiB that stalled landed in two pieces, with another mount's line between.

**Found by.** Whoever fixed the mounts, from a known issue that had no case.

**Cause.** The kernel names no thread in such a program's requests, and never says which piece is the last. A call that has ended and one that has stalled look alike, so the draft was committed after 250 ms.

**Fix.** A write keeps its inode locked until it ends. So before a `close`, a `tine sync`, an unlock, a listing or the draft's timer commits such an append, a helper process removes an attribute that no file has, which needs that lock. When its request arrives, the call has ended (`mount/sharedfs/append_lock.go`).
A request that may itself hold the lock, such as `fsync`, never waits for the helper. It waits 250 ms as before, and that ends the others' wait too, so they cannot deadlock. A helper that has not reached the file in 5 s is given up.

**What failed.** Holding the draft for 5 s when its last piece ends where the kernel commonly cuts was built. It passed the case, and tore the append again with a stall of 7 s, so it was taken out. These were weighed against the kernel's source:

- Waiting longer makes each `close` after a large append wait as long, since it cannot be told from another thread's.
- Failing the next piece would also fail a new call, which starts at the same offset.
- The call holds the inode's lock. A notice about a name in that inode once waited for that lock, but newer kernels first check that it is a directory.

**Test.** `test/bugs/files/B-an-append-from-another-pid-namespace-tears-when-it-stalls`, which also passed with a stall of 8 s.

**Cost.** One more process, from the first such append. Its `close` went from 280 to 10 ms.

**Still open.** The limit is still 250 ms where the helper [cannot reach the mount](a-stalled-append-tears-if-the-mount-process-cannot-see-its-mount.md). So it is when a write through a mapping, or an `open` with `O_TRUNC`, comes during the stall. `RWF_DSYNC` has [its own page](an-append-with-rwf-dsync-from-another-pid-namespace-tears.md).

**Tried afterwards.** Twelve threads made 72 appends of up to 2 MiB beside renames, listings and removals, and a plain `umount` followed a close. None tore or hung. No append was made to stall.
