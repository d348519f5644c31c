# A change to a view's columns could not land or be reverted

**How it showed.** `ALTER VIEW … RENAME COLUMN` never merged, and a column added to a view was never reverted.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `Build` had only `CREATE OR REPLACE`.

**Fix.** A view's columns are renamed first, by position. A view that loses columns is made again, with its owner and privileges, and the views on it are pointed at the new one.

**Test.** `test/bugs/merges/D-change-to-a-views-columns-cannot-land-or-be-reverted`. `TestMigrationsOfSeveralSteps` compares `pg_dump` and all rows after a merge, its revert, and the revert of that.

**Cost.** A materialized view on it, or a view that main has made since, is a conflict.
