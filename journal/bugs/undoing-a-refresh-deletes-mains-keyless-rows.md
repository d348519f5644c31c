# Undoing a refresh and then merging deleted main's rows without a key

**Seen.** A fork reverted a refresh. Its next merge removed the rows that main had added to a table without a key, and put back those that main had removed, with no conflict.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** [The gap](undoing-a-refresh-then-merging-deletes-mains-work.md) is heeded where a key's version is contested, and a ledger has no such check.

**Fix.** A row is a conflict if the merge would undo an entry that a merge in one of the source's gaps brought ("undoes a gap"). The source's ledger has both, with their origins.

**Test.** `TestUndoingARefreshSparesMainsKeylessRows`.

**Cost.** A source with a gap in such a table has its entries read twice more.
