# A fork's rewrite undid main's conversion, which a refresh had left out

**Showed.** Main converted a column's values. A fork took main without that table, and changed the type of another column. Its merge exited 0, and main's values were the old ones again. A column that main had added was emptied, or filled anew, in the same way.

**Found by.** The tester of the core, with a matrix of omissions. Whoever fixed it found the added columns.

**Cause.** The base had main's change, so the target looked untouched, and no row's history shows such a change. The check for a rewrite that was left out looked only at a branch's own tables.

**Fix.** A table that lands whole is a conflict if the source has left out a rewrite of it, or a column that the target has. Ours lands it.

**Test.** `test/bugs/merges/A-a-forks-rewrite-undoes-mains-conversion-that-a-refresh-left-out` and `TestARewriteDoesNotUndoValuesThatWereLeftOut`.

**Cost.** The conflict also comes if the source has since taken a later rewrite of that table.

**Tried afterwards.** The script fails on the build from before the fix. It held for a conversion, an added column and a replaced column, against a new serial column and a dropped key. Refreshes and fresh forks were not refused after main had left out a rewrite. The fix as first made missed a fork that drops the table: that landed with no conflict.
