# A column that a revert brought back never merged

**Showed.** A fork added a column, took a sibling's drop of it and reverted that. Its merge exited 0, and main had neither the column nor its values. 0.4.0 lands both. The same hid an index or a default, and happened after `--exclude`. A table was a false conflict.

**Found by.** The check of the promises, seed 41.

**Cause.** The drop is recorded as unseen in every branch whose cut the merge brought, main included. A base without the column was taken for one that had the drop, though it had never had the column.

**Fix.** Such a piece is heeded if the target has received all those cuts, and not if it has nothing of them. In between, the merge works out what the two sides shared before those cuts: if that lacks the column too, the column lands. If that cannot be known exactly, it is a conflict.

**Test.** `test/bugs/merges/A-a-column-that-a-revert-brought-back-never-merges` and `TestAChangeLandsThoughItsUndoingWasLeftOut`. `TestAChangeThatMainUndidStaysUndone` guards the other side.

**Cost.** One more base is read for each such gap.

**What failed.** Heeding only gaps in branches of which the target has anything, because of the gap in main. Giving each piece to the branch whose schema differs across its gap was thought through and dropped: a main that took the column and dropped it shows no difference.

**Tried afterwards.** Nine routes by hand with an added column that was left out, reverted, redone or passed between siblings. Main never lost it, and a real drop after a redo landed. Row hosts were not tried.
