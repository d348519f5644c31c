# Reverting a reclaimed sibling's merge undid it on main

**Showed.** The check of the promises, seed 41: a branch reverted a merge whose source had been discarded, and its own merge then overwrote that work with no conflict.

**Cause.** A revert leaves a gap unless its merge's source descends from the branch. A source that had been forgotten was taken for a descendant.

**Open.** No fix yet.

**Test.** `test/bugs/merges/A-reverting-a-reclaimed-siblings-merge-undoes-it-on-main`, which is expected to fail.
