# A file that was being looked up at a reset kept its old size

**How it showed.** After the reset had returned, a local mount cut the file at the size that it had before.

**Found by.** Reading the local mount's notices during another fix (a model's).

**Cause.** The notice that voids a file's attributes does nothing if the kernel has no inode yet. The reply that was on its way then made one, with attributes that never expire.

**Fix.** If that notice fails, the mount sends one for the name, which waits for the lookup's lock, and then voids the attributes again.

It does wait on Linux 7.3. The kernel's mailing list shows a change, since reverted, with which a notice for a name that is not cached yet takes no lock. Such a kernel keeps the race, and was not tried.

**Test.** `TestAFileThatIsBeingLookedUpAtAResetGetsItsNewSize`

**Cost.** Two notices for each such file.
