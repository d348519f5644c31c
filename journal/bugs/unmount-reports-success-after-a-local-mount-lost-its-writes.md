# `tine unmount` exited 0 after a local mount had lost changes

**Showed.** A paused mount was released with a closed file unsent, and `tine unmount` exited 0.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `Unmount` took every `ESTALE` for a discard. An errno could not say whether anything had been lost.

**Fix.** The command asks the mount by reading the extended attribute `system.tine.leave`, which the kernel passes on even when the root cannot be opened. The answer is an error with its code. Only a discarded branch is excused.

**Test.** `test/bugs/files/A-unmount-reports-success-after-a-local-mount-lost-its-writes`

**Cost.** None.

**Tried afterwards.** With a file still open, and through a symbolic link, it delivered the writes. After a discard it exited 0. After the mount process was killed it exited 1, and unmounted.
