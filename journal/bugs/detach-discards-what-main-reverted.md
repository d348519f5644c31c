# Detach discarded what main had reverted

**How it showed.** A fork was merged, and main reverted that merge. `tine detach` then discarded the fork, which had the only copy, without `--discard`.

**Found by.** The tester of the operator's tools.

**Cause.** The fork's changes stay received, so the dry run was empty, and a revert of a descendant's work leaves no gap in a receipt.

**Fix.** A revert marks the records of the descendants whose work its merge had brought (`manifest/left_out.go`). Those, and their own descendants, stop a detach.
The tester also named a change that lost to `--choose ID=theirs`. That is left as it is: whoever chose was shown that change, and told Tine to drop it.

**Test.** `test/bugs/operating/A-detach-discards-what-main-reverted`

**Cost.** One more field in a branch's record. The mark stays if the revert is reverted, so that fork must be discarded by hand.

**Tried afterwards.** It held for the first of three merges, for one through a snapshot, for carried work and for a discarded parent, and spared a neighbour. It missed [a sibling that held the work](detach-discards-reverted-work-that-a-sibling-holds.md).
