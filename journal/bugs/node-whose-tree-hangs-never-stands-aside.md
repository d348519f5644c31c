# A node whose tree hung never stood aside

**Showed.** Thirty seconds after its tree stopped answering, a node still passed its health check and was given forks.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A call to a hung file system ignores its context, so the probe never returned.

**Fix.** The probe runs in a goroutine, one at a time, and one that is late counts as failed.

**Test.** `test/bugs/core/C-node-whose-tree-hangs-never-stands-aside`.

**Cost.** None.
