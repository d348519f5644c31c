# A choice of ours left a ledger at minus one

**Seen.** Two forks deleted one row of a table with no key, and one was merged into the other with ours. A later `INSERT` of that row was invisible.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A branch's ledger takes every entry, so the row had two removals and one copy.

**Fix.** The target also gets an addition of its own for each removal too many ("settle ledger"). The source's entry keeps its origin, so the three come to one removal by whichever routes they reach main.

**Test.** The script, and `TestARowThatTwoBranchesDeleteGoesOnce`.

**Cost.** One more read of the table in a merge with such a choice. A ledger that 0.4.0 left below zero stays so: one more insert of that row evens it.

**Wrong guess.** The test first expected that a refresh of the first fork would land after main had the row again. It is the documented conflict over a change that main took and no longer holds.

**Tried afterwards.** Random histories with choices of ours and reverts held. After a refresh that left the table out, the addition [reached main](choice-over-a-row-that-was-left-out-brings-it-back.md), which is fixed.
