# Refused merges of large rows filled every node's memory

**Showed.** After twenty refusals an idle node held twice its budget, also after a restart.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A report held three whole rows for each conflict, and travels in one entry of the manifest's log. Every node kept ten conflicts of each of the last fifty merges in memory.

**Fix.** Reports are bounded, and those kept for `tine status` are shortened to about 64 KiB, also when records of an earlier release are loaded.

**Test.** `test/bugs/core/C-refused-merges-of-large-rows-fill-every-nodes-memory`.

**Cost.** None.
