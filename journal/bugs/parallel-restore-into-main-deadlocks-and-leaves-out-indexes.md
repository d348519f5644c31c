# A parallel restore into main deadlocked

**How it showed.** `pg_restore --jobs 4` left indexes out.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** DDL on a partition locked its table's entry, and then waited to describe a sibling whose holder wanted the entry.

**Fix.** It locks the partitions first. An index also leaves its mirrors to DDL that has the side table and waits for it (`TestAnIndexIsBuiltWhileOtherDDLWaitsForItsTable`).

**Test.** `test/bugs/main/C-parallel-restore-into-main-deadlocks-and-leaves-out-indexes`

**Cost.** DDL on one partition still waits for exclusive DDL on its siblings. If that other DDL rolls back, the mirrors are missing until the table's next.
