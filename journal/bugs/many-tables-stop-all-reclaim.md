# Many tables stopped all reclaim after a restart

**Showed.** Every round failed with "out of shared memory", old objects stayed too, and `tine status` showed nothing wrong.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** PostgreSQL's lock table is shared and small, and a transaction keeps every lock until it ends. `tine.oldest` read every side table in one, and a round that failed took no new horizon.

**Fix.** `tine.glance` runs each such read in a subtransaction that is rolled back, which frees its locks. A round goes on past a table or a store that fails, and `tine status` names a job that has failed for 20 s.

**Test.** `test/bugs/core/C-many-tables-stop-all-reclaim`.

**Cost.** A subtransaction for each table.
