# A drop did not pass through a branch that left the column out

**Showed.** Main left out a branch's new column, and later took that branch's drop of it. A third branch that had the column took main, kept the column, and was never offered the drop.

**Found by.** `TestRandomSchemaHistories`.

**Cause.** Main's gap still said that it lacked the column because it had left it out, while its receipt said that it had had the drop.

**Fix.** A merge that brings the drop of something which the target has left out takes that piece out of all the target's receipts. A revert of the merge puts it back. A merge with `--since`, or without an exact base, takes none out.

**Test.** `test/bugs/merges/B-a-drop-does-not-pass-through-a-branch-that-left-the-column-out` and `TestADropPassesThroughABranchThatLeftTheThingOut`. The model of the random test no longer excuses this.

**Cost.** Two optional fields, in a merge's report and in a receipt. A merge that meets such a gap reads the target's schema once more.

**What was considered.** A second piece that cancels the first would also cancel a later exclusion, and so lose a column.
