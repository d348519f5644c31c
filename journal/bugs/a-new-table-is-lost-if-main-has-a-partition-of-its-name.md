# A new table was lost if main had a partition of its name

**Showed.** A fork made and filled a table, and main made a partition of that name. The merge exited 0, without the table or its rows.

**Found by.** Whoever tried to break the fix for drops of attached tables. It is older than that fix.

**Cause.** Names were compared among tables, and among one table's partitions. The result had both, and the build took the new table for one that was being attached.

**Fix.** A name that two relations would have is a conflict. Rename one.

**Test.** The script of this name in `test/bugs`.

**Cost.** None.

**Tried afterwards.** It is a conflict in merges and refreshes, also for a table that was dropped and made again or renamed, and for partitions of two parents. An attach, and a table that takes the name of a dropped partition, still land.
