# Theirs for one row made others conflicts after a plain update

**Showed.** Main ran `UPDATE t SET n = n + 1`. In a refresh, theirs for one row made a conflict of each row whose old values were that row's new ones.

**Found by.** The tester of the fixes to merges. It came with [the fix for a key that is used again](choice-loses-a-moved-row-whose-old-key-was-reused.md).

**Cause.** Main's history has no marks, so values that pass from one key to another in a transaction were taken for a change of key.

**Fix.** That transaction must also have added a key or removed one. Otherwise it has as good as updated each row in place.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** A merge with a choice of theirs looks up the base of each row of that table. Such an update beside an insert or a delete still brings the conflict.

**Tried afterwards.** It did not hold: a swap of keys now [loses a row](theirs-for-one-of-two-swapped-keys-loses-a-row.md), in a refresh and in a revert. A fork's own swap still has its further conflict.
