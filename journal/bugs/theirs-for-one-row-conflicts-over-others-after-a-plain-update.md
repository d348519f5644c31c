# Theirs for one row made others conflicts after a plain update

**Showed.** Main ran `UPDATE t SET n = n + 1`. In a refresh, theirs for one row made a conflict of each row whose old values were that row's new ones.

**Found by.** The tester of the fixes to merges. It came with [the fix for a key that is used again](choice-loses-a-moved-row-whose-old-key-was-reused.md).

**Cause.** Main's history has no marks, so values that pass from one key to another in a transaction were taken for a change of key.

**Still open.** A fix asked that the transaction had also added a key or removed one. A swap of keys does neither, and then [lost a row](theirs-for-one-of-two-swapped-keys-loses-a-row.md), so the fix was undone.
In main's history a swap and an update that exchanges two rows' values are the same.

Asking that the values form a whole cycle, as in a swap, was thought through and fails too. Deleting row 1, moving row 2 to its key and inserting a new row 2 leaves just the history of the plain update,
and theirs for row 1 would lose the moved row. So no rule over that history can do it. Main's triggers would have to mark a change of key, which needs a new column in every table's history.

**Test.** The script of this name in `test/bugs/merges` is expected to fail.
