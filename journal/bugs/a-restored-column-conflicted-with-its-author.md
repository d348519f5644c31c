# A restored column conflicted with its author

**Seen.** A parent reverted its child's column, the child took that, and the parent restored the column. The child's next merge met "no exact schema in common".

**Found by.** The promise check, in about one run of five.

**Cause.** A choice can land part of a definition without adding to its past. So where a definition has a past of its own, `restoreUndone` doubts whatever the target has and the source once had. But a definition also gets its own past by being *ahead* of the others: a later change has carried it over writes that its branch had given back. Nothing of it is then missing.

**Fix.** There is no such doubt if the definition has one exact base, and on each side its past has all that the other definitions' has. It is then merged just as they are.

**Test.** `test/bugs/merges/D-a-column-that-was-reverted-and-restored-conflicts-with-its-author`.

**Wrong guess.** The assembled base was thought to have the column. It was exact, and the column was grafted on afterwards.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
