# A refresh that copies a table made merged rows the fork's own

**How it showed.** Rows reached main by a merge, a fork was made, and main widened a column, as Django's own migrations do. Once the fork had taken main, its diff listed those rows as modified.
Main's later writes to them were conflicts in both directions.

**Found by.** The tester of the clients.

**Cause.** The refresh copies the table, and gave each row the origin that main's history has for it. The fork had inherited those rows, and has no receipt for that origin, so no merge took them for received.

**Fix.** In a copy, a write that the target has inherited from main keeps main's stamp.

**Test.** `test/bugs/merges/B-a-refresh-that-copies-a-table-makes-merged-rows-the-forks-own`.

**Cost.** A version has one origin. So if the branch that landed such a row changes it again, and merges straight into that fork, that is now a false conflict. So is the same from a branch that took the row from it.
That is open, as `test/bugs/merges/D-a-forks-copy-of-a-table-conflicts-with-a-branch-that-had-landed-its-rows`.
The fix stays, since the old bug gave a wrong diff, and stopped merges with main, which every fork makes. Ending both needs receipts for what a fork inherits, or a second origin, and neither was built.
A copy that was made before the fix keeps its origins.

**Tried afterwards.** A tester ran 42 random histories of writes, forks, widenings and merges in every direction against a model, and 18 by hand with `--combine`, `--exclude` and reverts. No row was lost, overwritten or brought back, and no merge with main had a false conflict at a row. The false conflicts between branches showed as described, and `--combine` settles only some of them.
