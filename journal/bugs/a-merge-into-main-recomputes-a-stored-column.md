# A merge into main recomputed a stored column

**Showed.** The function of a stored generated column had been replaced. A fork updated another column and kept the stored 110, as PostgreSQL does. After the merge main had 120.

**Found by.** Whoever fixed [the same in a fork](update-of-other-columns-recomputes-a-stored-column.md).

**Cause.** A merge set all of a changed row's columns, so PostgreSQL computed the stored ones again.

**Fix.** Where the source has a stored column and its inputs as main has them, the merge does not set those inputs. Rows are grouped by which stored columns they keep, and one statement updates all the groups (`land/stored.go`). Tables whose expressions use only PostgreSQL's own functions are written as before.

**Not covered.** [A row that lands as a removal and an addition](a-merge-into-main-recomputes-a-keyless-rows-stored-column.md).

**Test.** `TestAMergeKeepsStoredColumns`, and the script of this name in `test/bugs/merges`.

**Cost.** One more query for each written table that has a stored column, and a second if that depends on your function. A trigger `UPDATE OF` an input that is not set does not fire in the merge.

**Tried afterwards.** About twenty merges of tables with stored columns: with columns added, dropped, renamed and swapped on either side, partitions, triggers, `--combine` and reverts. All held. Four were also run on a row host and on PostgreSQL 15.
