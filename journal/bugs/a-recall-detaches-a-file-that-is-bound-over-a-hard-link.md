# A recall detaches a file that is bound over a hard link

**Showed.** A file was bound over one with two names in a default mount. After another client's write it showed the branch's contents again.

**Found by.** The author of [the fix for other files](a-recall-detaches-a-file-that-is-bound-inside.md), by reading. Its tester wrote the case.

**Cause.** The lookup of a second name looks like a renewal, so `mount/sharedfs/dentry.go` had such a file's entries dropped, and not kept, to spare it brief renewals.

**Fix.** That exception is gone. Such a file's entries are kept like any other's.

**Test.** `test/bugs/files/B-a-recall-detaches-a-file-that-is-bound-over-a-hard-link`.

**Cost.** A closed file that is used by two names in one mount loses its cached pages whenever the second is looked up. That was not measured.

**Tried afterwards.** Two mounts made 5,216 random writes, links, renames, removals and reads of eight names, and each answer was a plain directory's. Reading 300 files by two names each, five times over, took 0.6 to 0.9 s on a busy machine, and 0.5 to 0.7 s before the fix.
