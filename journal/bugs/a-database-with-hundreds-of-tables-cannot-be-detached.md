# A database with hundreds of tables could not be detached

**How it showed.** `tine detach` ran out of locks.

**Cause.** Each of Tine's schemas was dropped in one transaction.

**Fix.** `tine.dismantle` drops a few objects at a time.

**Test.** `test/bugs/scale/C-a-database-with-hundreds-of-tables-cannot-be-detached`

**Cost.** Nothing.
