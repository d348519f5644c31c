# Work that was left out was offered again, beyond a gap in the receipts

**Showed.** A branch took a row by way of a courier that had given back earlier work of the same author. It gave that row back, and the author's next merge conflicted. Had it excluded the row, that merge landed it. No release had this.

**Found by.** An independent check of clients' records against the promises (a model's).

**Cause.** What a courier gave back is yet to be offered, so the receipt's floor stays below it. Rows with a key, files and objects were offered by that floor alone.

**Fix.** They also heed what the receipt lists as declined beyond it.

**Test.** `D-work-that-was-given-back-conflicts-if-it-came-by-a-branch-that-had-given-back-other-work`, `B-excluded-work-lands-if-it-came-by-a-branch-that-had-given-back-other-work`.

**Cost.** None.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
