# Undoing a refresh and then merging undid main's rows in a table without a key

**Showed.** The check of the promises saw it in three runs of four: a fork reverted a refresh, and its merge undid main's inserts and deletes with no conflict.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The [fix for keyed rows](undoing-a-refresh-then-merging-deletes-mains-work.md) makes a conflict of a version that the source has not seen. A table without a key has a ledger and no versions to compare, so that fix missed it.

**Fix.** An entry of the source's that undoes one which came in a merge that it has reverted is a conflict.

**Test.** `test/bugs/merges/A-undoing-a-refresh-then-merging-undoes-mains-keyless-rows`, and `TestUndoingARefreshSparesMainsKeylessRows`.

**Cost.** One more query for each such table, when the source has a gap.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
