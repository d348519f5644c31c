# Detach discards reverted work that a fork of main inherited (open)

**Showed.** Main was forked between a merge and its revert, and the merge's source was discarded. `tine detach` then discarded that fork, which had the only copy, without `--discard`. The manual says that work which a revert took back stops it. A snapshot from the same moment does.

**Found by.** The tester of [the fix for a sibling](detach-discards-reverted-work-that-a-sibling-holds.md).

**Cause.** A revert marks the branches that its merge brought, and those that have a receipt for them. This fork has the work only through its cut of main.

**Not fixed.** None was tried. Discard forks by hand before a detach, or export those that you need.

**Test.** `test/bugs/operating/A-detach-discards-reverted-work-that-a-fork-of-main-inherited`, marked as open.
