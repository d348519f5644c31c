# A fork of a large schema could never take main's migration

**Seen.** With thousands of tables, a refresh ended with the idle-in-transaction timeout.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Two things kept the merge's transaction idle for over 12 seconds: validation listed every table's parts for each table, and the merged schema was tried out whole in a scratch database.

**Fix.** Validation skips the tables that are unchanged. Only what either side has changed is tried out, where that can be narrowed down, and the transaction [is pinged](a-slow-merge-was-taken-for-a-stopped-nodes.md) meanwhile.

**Test.** `test/bugs/scale/D-fork-of-a-large-schema-can-never-take-mains-migration`.

**Cost.** None.

**Wrong guess.** Validation was taken for the only cause. With that mended, the script still failed on a loaded machine.
