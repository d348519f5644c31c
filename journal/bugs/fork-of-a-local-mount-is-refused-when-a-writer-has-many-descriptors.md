# A fork of a local mount was refused when a writer had many descriptors

**Showed.** With 8,000 descriptors open, the mount seemed dead.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The wait for a new file's `close` was counted in looks, each of which read all of `fdinfo`.

**Fix.** A look takes at most 100 ms, and its time counts.

**Test.** `test/bugs/files/C-fork-of-a-local-mount-is-refused-when-a-writer-has-many-descriptors`

**Cost.** None.
