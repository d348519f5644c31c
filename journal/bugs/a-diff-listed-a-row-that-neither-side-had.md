# A diff listed a row that neither side had

**Showed.** A diff against an ancestor omitted or invented rows of a table without a key, after a revert or an exclusion.

**Found by.** An independent test (a model's).

**Cause.** It listed the entries that a merge would offer. Those leave out what counts as received, whether or not the branch holds it.

**Fix.** It compares the two states, as a diff against any other branch does. Both are read in the source's columns, or each entry that came from main would differ by a column that the branch has added.
Reading the base by the source's own definitions was tried first. It lost the values of a column that main stores, and the branch keeps beside its versions.

**Test.** `TestADiffComparesTwoStatesOfALedger`.
