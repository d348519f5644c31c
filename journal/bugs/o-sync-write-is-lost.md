# `O_SYNC` writes were not durable in a default mount

**Showed.** Writes through `O_APPEND|O_SYNC` and `O_WRONLY|O_TRUNC|O_DSYNC` were lost when the mount process was killed.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Those descriptors bypassed the page cache, and for them the kernel sends no FSYNC.

**Fix.** A synchronous descriptor uses the page cache, so the kernel sends FSYNC after the whole call. A write with `RWF_DSYNC` on one that bypasses it commits each piece. `fsync` of a directory now commits its new files.

**Test.** `test/bugs/files/A-o-sync-write-is-lost`

**Cost.** A commit for each such write, as was promised.

**What is left, or did not work.** Committing each piece of every synchronous write would have let other mounts tear a large append. That remains for `RWF_DSYNC`, since the kernel does not mark the last piece.

**Tried afterwards.** An append of 3 MB with `O_DSYNC` survived a kill of the mount process. With `RWF_DSYNC` a large append then [tore](a-synchronous-append-of-megabytes-tears.md).
