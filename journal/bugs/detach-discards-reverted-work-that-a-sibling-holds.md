# Detach discarded reverted work that a sibling held

**How it showed.** A fork was merged into a sibling and into main, which reverted it, and was discarded. `tine detach` then discarded the sibling, which had the only copy.

**Found by.** The tester of [the fix for the fork itself](detach-discards-what-main-reverted.md).

**Cause.** That fix marked only the branches that the merge had brought.

**Fix.** A revert also marks those that have a receipt for them, and a merge passes its source's mark to a branch.

**Test.** `test/bugs/operating/A-detach-discards-reverted-work-that-a-sibling-holds`

**Cost.** A branch that has since taken the revert too still stops a detach.

**Tried afterwards.** Thirteen shapes were tried. Detach stopped at work that was passed on twice after the revert, and at a sibling whose source had been discarded 12 s before it. It spared a fresh fork. It also spares a fork of main from between the merge and its revert, which merely inherited that work.
