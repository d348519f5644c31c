# A drop was missed once an attached table's description was reclaimed

**Showed.** A fork made a table and landed. Main attached and renamed it. A few seconds later the fork dropped it, and its merge landed with no change and no conflict.

**Found by.** Whoever fixed [the same before reclaim](a-drop-is-missed-if-main-attached-and-renamed-the-forks-table.md), by reading.

**Cause.** Only main's description of the table from before the attach says which branch's table it was. No kept cut saw that, so reclaim deleted it.

**Fix.** `store/sql/obsolete.sql` keeps a table's last description that has an origin, for as long as the table exists.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** One row for each table that a merge made and main attached.

**Not covered.** [A partition that the fork made, and main detached and renamed](a-drop-is-missed-if-main-detached-and-renamed-the-forks-partition.md).
A row host has no such table, so by reading a merge into a branch there still goes by the name.
