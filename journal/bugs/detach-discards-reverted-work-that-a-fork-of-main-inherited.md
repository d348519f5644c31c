# Detach discards reverted work that a fork of main inherited

**Showed.** Main was forked between a merge and its revert, and the merge's source was discarded. `tine detach` then discarded that fork, which had the only copy, without `--discard`. The manual says that work which a revert took back stops it. A snapshot from the same moment does.

**Found by.** The tester of [the fix for a sibling](detach-discards-reverted-work-that-a-sibling-holds.md).

**Cause.** A revert marks the branches that its merge brought, and those that have a receipt for them. This fork has the work only through its cut of main.

**Fix.** A revert also marks the children of its target whose cut holds the merge. The first version went by the merge's stamp on files, which is zero if it has none, and would have marked every child.

**Test.** `test/bugs/operating/A-detach-discards-reverted-work-that-a-fork-of-main-inherited`. `A-detach-discards-what-main-reverted` has an earlier fork, which must not stop it.

**Cost.** A revert looks at every branch's record.

**Tried afterwards.** A grandchild and a snapshot's fork stop the detach, and forks from before the merge or after the revert do not. It missed [a source that was reclaimed before the revert](detach-discards-reverted-work-whose-source-was-reclaimed.md).
