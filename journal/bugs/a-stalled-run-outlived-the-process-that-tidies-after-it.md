# A stalled run outlived the process that tidies after it

**How it showed.** `TestAKilledRunLeavesNoDirectory` failed once on a loaded machine: an empty directory stayed.

**Found by.** The project's own suite.

**Cause.** A run tells the mount process of its directory before it makes it. That process counted only mounts as work, and left after five to ten idle seconds, forgetting the directory. A stall of that length repeats the failure every time. That the one failure had such a stall was not shown.

**Fix.** The process stays while it may have a directory to remove.

**Test.** The last step of `TestAKilledRunLeavesNoDirectory`.

**Cost.** None.
