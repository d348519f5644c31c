# A refresh failed once main had added a primary key

**Seen.** `syntax error at or near "o"`, for every earlier fork.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The copy took main's key, and the target's columns, whose definitions had not changed but which had no equality operator.

**Fix.** A table that the source has rebuilt takes the source's own columns.

**Test.** `test/bugs/merges/D-refresh-fails-after-main-adds-a-primary-key`.

**Cost.** None.
