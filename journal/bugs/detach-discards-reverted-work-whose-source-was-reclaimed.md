# Detach discards reverted work whose source was reclaimed

**Showed.** A fork was merged into main and discarded. Main was forked, and then reverted that merge. `tine detach` discarded the new fork, which had the only copy, without `--discard`. An older fork that had taken main meanwhile did not stop it either.

**Found by.** The tester of [the fix for a fork of main](detach-discards-reverted-work-that-a-fork-of-main-inherited.md), whose case discards the source only after the revert.

**Cause.** A revert marked branches only if its target had a receipt from that merge, and reclaim removes that with the source.

**Fix.** Every revert in main marks the forks whose cut holds the merge. So does it those with a receipt of such a cut.

**Afterwards.** It missed [a revert in another branch](detach-discards-work-that-a-branch-reverted-once-its-source-is-reclaimed.md).

**Test.** The script of this name in `test/bugs/operating`. It waits 8 s for reclaim, so on a slow machine it may pass without meeting the bug.

**Cost.** Forks made between a revert and its redo stop a detach too. Discard them, or pass `--discard`.
