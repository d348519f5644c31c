# A recall detaches a file that is bound inside a mount

**Shows.** After another client's write, a file that had been bound over one in a default mount showed the branch's contents again.

**Found by.** Whoever fixed the same for [directories](a-pause-of-the-mount-process-detaches-what-is-bound-inside.md), by reading.

**Cause.** The notice drops the entry of a file that is not open, and the kernel does not say which entries have something mounted on them.

**Open.** An entry that is kept can be renewed by a reply that the notice overtook, so it may be renewed only for 20 ms. For every file, that would make each scan after the first recall a lookup for each file. `FUSE_NOTIFY_PRUNE`, from Linux 6.18 on, drops only unused entries, but cannot tell a mount from a renewal that is on its way. Neither was built.

**Test.** `test/bugs/files/B-a-recall-detaches-a-file-that-is-bound-inside`, which is expected to fail.
