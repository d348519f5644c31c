# A database with hundreds of tables could not be detached

**How it showed.** `tine detach` ran out of locks.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Each of Tine's schemas was dropped in one transaction.

**Fix.** `tine.dismantle` drops a few objects at a time.

**Test.** `test/bugs/scale/C-a-database-with-hundreds-of-tables-cannot-be-detached`

**Cost.** Nothing.
