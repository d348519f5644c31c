# Redoing a merge forgot what its source had reverted

**Showed.** A fork reverted a refresh. A second took it, reverted that, and reverted the revert. Its merge then set main's row and object back, with no conflict.

**Found by.** The tester of the core, by reading.

**Cause.** Reverting a revert removed every gap with the ends of the first merge, and so also the one that had come with that merge.

**Fix.** It removes only the last, which the revert added.

**Test.** `test/bugs/merges/A-redoing-a-merge-forgets-what-its-source-had-reverted`.

**Cost.** None.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
