# A revert brought a column back in last place

**How it showed.** `SELECT *` and an `INSERT` with no column list changed their meaning after the revert.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** PostgreSQL adds a column only at the end.

**Fix.** The columns that followed it are cut loose from their identities, dropped and added again behind it, and the table lands whole (`land/remake.go`). Views, functions and constraints are pointed at the new columns. If the table has changed since, or something holds on to those columns, that is a conflict, and ours accepts last place.

**Test.** `TestARevertAsksBeforeItMovesAColumn`. `TestMigrationsOfSeveralSteps` compares `pg_dump` and all rows after a merge, its revert, and the revert of that.

**Cost.** Such a revert always fills the table again, where a column with one value used to come back by itself. That is still had by taking ours.

**Tried afterwards.** With later keys, identities, generated columns and partitions, main came back as it was but for partitions' column grants, and forks took the column in last place: see [that bug](column-that-comes-back-misplaces-forks-and-drops-grants.md). Earlier forks' updates of the refilled rows are conflicts.
