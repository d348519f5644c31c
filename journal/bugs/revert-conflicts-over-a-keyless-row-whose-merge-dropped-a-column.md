# A revert conflicted over a row without a key whose merge had dropped a column

**Showed.** A merge added a row to a table without a key, and dropped one of its columns. Nothing was written later, yet the revert said that the row had changed since.

**Found by.** The tester of the clients.

**Cause.** The drop begins the table's history anew, and the row landed after it. The revert counted the merge's entries in the earlier history, and found none.

**Fix.** It then counts them in the history that the merge left (`land/revert.go`). Recording no count for such a table was proposed, but only the count shows a later write that cancels one of the merge's.

**Test.** The script of this name in `test/bugs/merges`. It also checks that a later insert, update or delete is still a conflict.

**Cost.** None.
