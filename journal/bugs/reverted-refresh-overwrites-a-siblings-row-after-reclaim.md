# A reverted refresh overwrote a sibling's row after reclaim

**Showed.** A fork took main three times and reverted the second refresh, when the first was no longer kept. Its merge into a sibling set a row back to main's earlier value, with no conflict.

**Found by.** The tester of the core, by reading.

**Cause.** A revert's gap starts at the cut of the receipt before. Once that receipt was thinned, nothing held the cut, and reclaim took the history which showed that main had written the row in the gap.

**Fix.** A branch's receipt for a merge that can be reverted holds the cut at which the merge began.

**Test.** `test/bugs/merges/A-reverted-refresh-overwrites-a-siblings-row-after-reclaim`.

**Cost.** One more cut is kept for each such receipt, for as long as the receipt is.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
