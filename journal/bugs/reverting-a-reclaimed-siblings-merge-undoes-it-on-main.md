# Reverting a reclaimed sibling's merge undid it on main

**Showed.** The check of the promises, seed 41: a branch reverted a merge whose source had been discarded, and its own merge then overwrote that work with no conflict.

**Found by.** The check of the promises.

**Cause.** A revert leaves a gap unless its merge's source descends from the branch. A source that had been forgotten was taken for a descendant.

**Fix.** A receipt records whether its branch descends from the target. Where neither it nor the branch's record says so, a revert leaves a gap.

**Test.** `test/bugs/merges/A-reverting-a-reclaimed-siblings-merge-undoes-it-on-main`.

**Cost.** One more optional field in a receipt.

**Tried afterwards.** A sibling, a cousin and a sibling through a child held, alive and reclaimed, for rows, files and schema. A reclaimed child [did not](reverting-a-reclaimed-childs-merge-undoes-its-rows-on-main-but-not-its-schema.md).

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
