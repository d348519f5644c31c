# An append from another PID namespace tears when it stalls

**Shows.** With the mount process in a PID namespace of its own, a `writev` of 3 MiB that stalled landed in two pieces, with another mount's line between.

**Found by.** Whoever fixed the mounts, from a known issue that had no case.

**Cause.** The kernel names no thread in such a program's requests, and never says which piece is the last. A call that has ended and one that has stalled look alike, so the draft is committed after 250 ms.

**Open.** Holding the draft for 5 s when its last piece ends where the kernel commonly cuts was built. It passed the case, and tore the append again with a stall of 7 s, so it was taken out. These were weighed against the kernel's source:

- Waiting longer makes each `close` after a large append wait as long, since it cannot be told from another thread's.
- Failing the next piece would also fail a new call, which starts at the same offset.
- The call holds the inode's lock. A notice about a name in that inode once waited for that lock, but newer kernels first check that it is a directory.
- A helper process could take the lock, by removing an attribute. Its lookup, and every request that commits with the lock held, can then wait for the commit that waits for the helper. This is the one left to try.

**Test.** `test/bugs/files/B-an-append-from-another-pid-namespace-tears-when-it-stalls`, which is expected to fail.
