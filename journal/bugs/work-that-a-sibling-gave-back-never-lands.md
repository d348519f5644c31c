# A fork landed nothing once a sibling that had given its work back had landed

**Showed.** A sibling tried a fork's work, reverted it, and landed. The fork's own merge then succeeded, and brought nothing.

**Found by.** An independent check of clients' records against the promises (a model's).

**Cause.** A merge passes its source's receipts on. The sibling's said that the work had been offered, so main counted it as offered too.

**Fix.** A receipt says what was given back, and is passed on without that (`receipt.passedOn`). A row or object then meets the sibling's giving back as a conflict.

**Test.** `B-a-fork-lands-nothing-once-a-sibling-that-gave-its-work-back-has-landed`. The models of trees and ledgers had the old rule, and have the new one.

**Cost.** One optional field in a receipt. What an earlier release gave back is still passed on as offered.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
