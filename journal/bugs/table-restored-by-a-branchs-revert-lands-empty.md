# A table that a branch's revert restored landed empty

**How it showed.** A fork reverted main's `DROP TABLE`, and had the rows. Merged into main, the table came back empty.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A table landed whole only if a branch had made it. These rows were main's old ones, and so no writes of the fork's.

**Fix.** Any table that main lacks lands whole, and its sequences are moved past its keys. If the drop was main's own, a branch's revert has no say in it: that is a conflict, and theirs leaves the table dropped.

**Test.** `test/bugs/merges/A-table-restored-by-a-branchs-revert-lands-empty`. `TestWhatABranchBringsBackLandsWithItsValues`.

**Cost.** A sequence that no column owns starts again.

**What failed.** A like rule for columns was written and taken out. A branch can bring a column back only if its rows had one value, which then lands as the value of existing rows.
