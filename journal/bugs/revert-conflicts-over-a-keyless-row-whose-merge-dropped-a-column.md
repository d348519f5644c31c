# A revert conflicted over a row without a key whose merge had dropped a column

**Showed.** A merge added a row to a table without a key, and dropped one of its columns. Nothing was written later, yet the revert said that the row had changed since.

**Found by.** The tester of the clients.

**Cause.** The drop begins the table's history anew, and the row landed after it. The revert counted the merge's entries in the earlier history, and found none.

**Fix.** It then counts them in the history that the merge left (`land/revert.go`). Recording no count for such a table was proposed, but only the count shows a later write that cancels one of the merge's.

**Test.** The script of this name in `test/bugs/merges`. It also checks that a later insert, update or delete is still a conflict.

**Cost.** None.

**Tried afterwards.** A later delete, a delete and insert of the same row, and a truncation were each still a conflict. A relative remains, as before the fix: a merge that adds two rows, removes one and drops a column cannot be reverted without a choice. With one row added it can, and the cause was not traced. Its case is open: `merges/D-revert-conflicts-if-its-merge-removed-a-keyless-row-and-dropped-a-column`.
