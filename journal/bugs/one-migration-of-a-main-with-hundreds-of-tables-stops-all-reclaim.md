# One migration of a large schema stopped all reclaim

**Showed.** After main added a column to one of 400 tables, every round of pruning failed with 53200.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** PostgreSQL's lock table is shared and small, and a transaction keeps every lock until it ends. A generation's schema holds some twenty objects for each table used, and was dropped in one.

**Fix.** `tine.drop_generation` only renames a large schema out of use, in the transaction that deletes its record. `tine.dismantle` then drops it twenty objects to a transaction, and resumes after any interruption.

**Test.** `test/bugs/scale/C-one-migration-of-a-main-with-hundreds-of-tables-stops-all-reclaim`.

**Cost.** None.
