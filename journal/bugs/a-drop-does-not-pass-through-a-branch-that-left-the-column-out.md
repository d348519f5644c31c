# A drop does not pass through a branch that left the column out

This is open.

- **Seen.** `TestRandomSchemaHistories` found it. Main left out a branch's new column, and later took that branch's drop of it. A third branch that had the column took main, kept the column, and is never offered the drop.
- **Cause.** Main's gap still says that it lacks the column because it left it out, while its receipt says that it has had the drop.
- **Test.** `test/bugs/merges/B-a-drop-does-not-pass-through-a-branch-that-left-the-column-out`. The model of the random test predicts today's outcome.
- **What was considered.** Taking the piece out of the gap misses the copies that other receipts have. A second piece that cancels it would also cancel a later exclusion, if the drop were reverted, and so lose a column. As it is, nothing is lost.
