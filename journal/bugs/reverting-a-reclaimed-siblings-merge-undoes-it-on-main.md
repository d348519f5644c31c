# Reverting a reclaimed sibling's merge undid it on main

**Showed.** The check of the promises, seed 41: a branch reverted a merge whose source had been discarded, and its own merge then overwrote that work with no conflict.

**Cause.** A revert leaves a gap unless its merge's source descends from the branch. A source that had been forgotten was taken for a descendant.

**Fix.** A receipt records whether its branch descends from the target. Where neither it nor the branch's record says so, a revert leaves a gap.

**Test.** `test/bugs/merges/A-reverting-a-reclaimed-siblings-merge-undoes-it-on-main`.

**Cost.** One more optional field in a receipt.

**Not done, or wrong at first.** The fix has had no attempt to break it yet.
