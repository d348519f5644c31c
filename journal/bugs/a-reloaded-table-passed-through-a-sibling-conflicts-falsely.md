# A reloaded table that passed through a sibling conflicted falsely

**Showed.** After an unrelated fork's `--since` merge, a table that one branch had reloaded was refused on its way through a second to a third.

**Found by.** Whoever tried to break the fix for [the refresh that was blocked](a-since-merge-blocks-other-forks-refreshes.md).

**Cause.** That merge left main a gap in all of a branch's writes, which every later fork inherits. The target's gap counted as writes that the reloaded table might bring along, though the source had seen them no more than the target had.

**Fix.** Such a gap does not count if the source has the same one. Nor does any gap that begins after all that the source has of its branch.

**Test.** `test/bugs/merges/D-a-reloaded-table-passed-through-a-sibling-conflicts-falsely`. The tester of the core met it with a reload of main's, at seed 51: `test/bugs/merges/D-mains-reload-conflicts-through-a-sibling-after-a-since-merge`.

**Cost.** None.
