# An unmounted branch stayed owned while any container lived

**Showed.** `tine unmount` exited 0, and writes still got `EBUSY`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The branch was given up only when the kernel ended the mount, and another mount namespace held a copy.

**Fix.** `tine unmount` and `tine run` ask the mount to send everything and give the branch up, and wait for that.

**Test.** `test/bugs/files/D-unmounted-branch-stays-owned-while-any-container-lives`

**Cost.** Files that are still open in a local mount fail with `ESTALE` after it is unmounted.
