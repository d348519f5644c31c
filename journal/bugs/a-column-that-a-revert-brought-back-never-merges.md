# A column that a revert brought back never merges

**Showed.** The check of the promises, seed 41: a fork added a column, took a sibling's drop of it and reverted that. Its merge exited 0, and main had neither the column nor its values. The fork still has them. 0.4.0 lands both.

**Cause.** It came with the gaps that a revert leaves. The drop is recorded as unseen in every branch whose cut the reverted merge brought, main included, so the next merge takes the column for one that main has dropped.

**Open.** Heeding only gaps in branches of which the target has anything was tried, and failed, because of the gap in main. Left to try: record each piece only for the branch that changed it, or make this a conflict, as it is for a table. The gaps stay, since without them a reverted refresh deletes main's own work.

**Test.** `test/bugs/merges/A-a-column-that-a-revert-brought-back-never-merges`, which is expected to fail.
