# The revert of a dropped expression failed

**How it showed.** Exit 1, `column … is not a generated column`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `SET EXPRESSION` was run on a plain column.

**Fix.** The column is dropped and added again, as in [the revert of a dropped column](revert-brings-a-column-back-in-last-place.md).

**Test.** `test/bugs/migrations/D-revert-of-a-dropped-expression-fails`. `TestMigrationsOfSeveralSteps` compares `pg_dump` and all rows after a merge, its revert, and the revert of that.

**Cost.** The table is filled again, so a later write to it is a conflict.
