# The first caller's `TMPDIR` broke every other mount

**Showed.** Once that directory was removed, replacing an open file failed with `EIO` in all mounts.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Files with no name were kept in the mount process's own `TMPDIR`.

**Fix.** Each mount comes with its caller's, and falls back on `/tmp`, `/var/tmp` and `/dev/shm`.

**Test.** `test/bugs/files/C-first-callers-tmpdir-breaks-every-other-mount`

**Cost.** None.
