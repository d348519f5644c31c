# A rebase dropped reverted work unasked if the revert's node stopped

**How it showed.** A plain rebase succeeded, and the branch's own row was gone from it.

**Found by.** An independent record of clients' requests (a model's).

**Cause.** A revert marks whose work it took back when it finishes. Main can show it, and be forked, before that.

**Fix.** No rebase begins while a revert on main is committed and unfinished.

**Test.** `test/bugs/merges/A-a-rebase-drops-reverted-work-unasked-if-the-reverts-node-stops`

**Cost.** A rebase may wait for that revert.
