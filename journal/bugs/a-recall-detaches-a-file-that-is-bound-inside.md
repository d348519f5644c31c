# A recall detached a file that was bound inside a mount

**Showed.** After another client's write, a file that had been bound over one in a default mount showed the branch's contents again.

**Found by.** Whoever fixed the same for [directories](a-pause-of-the-mount-process-detaches-what-is-bound-inside.md), by reading.

**Cause.** The notice dropped the entry of a file that was not open, and the kernel does not say which entries have something mounted on them.

**Fix.** A file's entry is now expired and kept, as a directory's is, and so renewed only for 20 ms. The mount then sends `FUSE_NOTIFY_PRUNE`, which drops the entries that nothing holds.
Their next lookup is a first one, and lasts for ever (`mount/sharedfs/dentry.go`).

**Test.** `test/bugs/files/B-a-recall-detaches-a-file-that-is-bound-inside`.

**Cost.** A bound file is looked up every 20 ms while it is used. A closed file whose name the kernel looks up twice loses its pages once, and that starts the mount process's heir.
Scans of 10,000 files after a recall took about 250 ms and then 35 ms, which is no more than before (one run each, on a busy machine).

**What is left, or did not work.** Pruning was first rejected, because it cannot tell a mount from a renewal that is on its way. It need not, once every renewal is brief.
Linux 6.16 and 6.17 cannot prune, so there the file is still detached. So is one that is bound over a file with several hard links, whose second name's lookup looks like a renewal, and any file when the kernel must drop all its names.

**Tried afterwards.** Eight bound files outlasted six rounds of another mount's writes, among them ones that had been read, open, renamed or once linked, and one that the other mount changed. No name was stale in 148 creations, renames and removals beside three threads of lookups. A file with two names [is detached](a-recall-detaches-a-file-that-is-bound-over-a-hard-link.md), as said.
