# Theirs for one of two swapped keys loses a row

**Showed.** Main swapped the keys of `(1, a)` and `(2, b)` in one transaction, and a fork edited row 1. A refresh with theirs for that row had no further conflict, and left `(1, edited)` and `(2, a)`. The fork then landed, and `b` was gone from main.
A revert of a swap loses a row in the same way. So does a refresh after main has shifted keys and used the first again, if a later transaction has updated the one new key.

**Found by.** Whoever tried to break [the fix that it came with](theirs-for-one-row-conflicts-over-others-after-a-plain-update.md). The build before that has the further conflict in all three.

**Cause.** "other halves" (`land/sql/templates/choices.sql`) took a transaction of main's for a change of key only if it was the last writer of a key that was added or removed. A swap adds and removes none.

**Fix.** That condition is undone.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** The false conflict that the condition removed is back.
