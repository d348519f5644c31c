# A rename under REPEATABLE READ made a table unwritable

**How it showed.** Every UPDATE of the table on main failed with 42703.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Tine read the catalogs in the transaction's snapshot, while PostgreSQL altered the latest.

**Fix.** Each transaction that changes a description updates a free row of `tine.turns`. An older snapshot sees that row's committed xmax, and its DDL fails with 40001. The audit mends recorders that are stale already.

**Test.** `test/bugs/main/A-rename-under-repeatable-read-makes-a-table-of-main-unwritable`

**Cost.** Above READ COMMITTED, DDL on anything but temporary objects fails if any DDL committed after the snapshot. Format 5 gains a table.

**What failed.** A row that is locked and then updated carries the lock into its new version, so at first a transaction took an earlier one's lock for an update. An xmax that equals the xmin is now ignored.
