# One discarded fork with hundreds of tables stopped all reclaim

**Showed.** That fork was never reclaimed, and kept every other from it.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** PostgreSQL's lock table is shared and small, and a transaction keeps every lock until it ends. A generation's schema holds some twenty objects for each table used, and was dropped in one.

**Fix.** `tine.drop_generation` only renames a large schema out of use, in the transaction that deletes its record. `tine.dismantle` then drops it twenty objects to a transaction, and resumes after any interruption.

**Test.** `test/bugs/scale/C-one-discarded-fork-with-hundreds-of-tables-stops-all-reclaim`.

**Cost.** None.

**Tried afterwards.** With 180 tables on main and 60 more in a fork, its discard and its parent's left a grandchild whole, and that merged. Their schemas were then reclaimed.
