# `flock` on a directory does not exclude other mounts

**Shows.** Two mounts of one branch can each hold an exclusive `flock` on the same directory.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** FUSE has no lock operation for directories. The kernel grants the lock itself, and the mount never hears of it.

**No fix is possible.** The lock is taken in the kernel's generic code, whatever the mount answers when the directory is opened. The mount can neither honour nor refuse a call that it does not see. `docs/files.md` says to lock a file.

**Test.** `test/bugs/files/B-flock-on-a-directory-does-not-exclude-other-mounts`, which is marked as open.
