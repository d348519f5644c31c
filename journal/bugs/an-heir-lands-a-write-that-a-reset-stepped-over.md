# An heir landed a write that a reset had stepped over

**How it showed.** An overwrite was copied into a page from before a reset, the mount process died, and the heir applied the write to the new branch.

**Found by.** The release's list of known issues.

**Cause.** A mount refuses such writes until the kernel has dropped its old pages. The journal did not say that it was in that state.

**Fix.** It does now.

**Test.** `TestAnHeirRefusesAWriteIntoAPageFromBeforeAReset`

**Cost.** None.
