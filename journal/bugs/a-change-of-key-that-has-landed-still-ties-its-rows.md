# A change of key that had landed still tied its rows

**Showed.** A fork changed a key, and landed. When it later updated both rows, theirs for one made the other a conflict.

**Found by.** The tester of the fixes to merges. It came with [the fix for a key that is used again](choice-loses-a-moved-row-whose-old-key-was-reused.md).

**Cause.** Each version kept the marks of the one before, and a mark did not say when it was made.

**Fix.** A mark names its transaction, and is spent once the target has received that. It still counts if changes to the table are or were left out, and so does one that came by a merge.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.

**Tried afterwards.** It held. A change of key that had not landed still tied its rows when it came through a sibling that had landed meanwhile, through a child that updated both rows, and after an earlier change of the same key had landed.
