# Branches in a web were told that they had no exact schema in common

**Showed.** The check of the promises, seed 42: merges were refused for that, though the target had not changed the table.

**Found by.** The checker of the promises. The short history came from a model of schemas laid over the real manifest: `b` takes `a`, which has changed no schema; `a` then makes a table, lands in main and is reclaimed; main merges into `b`.

**Cause.** The base passes over a branch that has changed no schema, and asked only the source's latest receipt whether that was so. That receipt was for a later cut than the one that both sides had, which was gone and so counted as unknown.
The other cause was [a reclaimed child](reverting-a-reclaimed-childs-merge-undoes-its-rows-on-main-but-not-its-schema.md).

**Fix.** A cut is passed over if the receipt of either side, or of any instant in the base, says that its branch had changed no schema by then.

**Test.** `TestBranchesInAWebHaveAnExactBase`. Of 5,000 webs of 100 steps, 298 had an unknown base before and none after. Its webs have no reverts and leave nothing out.

**Cost.** None.

**Wrong guesses.** The bound of 48 steps on describing a base: raising it changed nothing. The model's first version also showed wrong bases, where an addition and a drop cancelled. Real generations are random, so such a merge still counts as a change.
