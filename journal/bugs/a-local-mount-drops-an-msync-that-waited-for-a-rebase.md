# A local mount dropped an msync that had waited for a rebase

**How it showed.** `msync` succeeded, and the branch lacked the store.

**Found by.** An independent review of the design (a model's).

**Cause.** Main had edited the file, so the page was of old contents and could not be written. The mount told the kernel that it had been.

**Fix.** The write fails, and so does the `msync`. That no longer depends on whether the kernel's notices are still under way when the writer wakes.

**Test.** `test/bugs/files/A-a-local-mount-acknowledges-and-drops-an-msync-that-waited-for-a-rebase`

**Cost.** The store is not carried over to the new contents.
