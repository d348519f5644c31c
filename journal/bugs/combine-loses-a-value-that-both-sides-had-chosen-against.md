# Combining lost a value that both sides had chosen against

**Showed.** Two forks took main, or a third branch, and each chose to keep its own row, file and object. One then made the giver's change after all, and merged into the other with `--combine`. The merge landed without that change, in all three stores. No release has this.

**Found by.** Whoever let such forks combine suspected it. The tester of that fix showed it.

**Cause.** The giver's cut had become the base. It held a version that neither side had ever had, so writing the same value looked like no change. Receipts recorded what was left out, but not choices. The model of `TestRandomTrees` had the same rule, and so could not show it.

**Fix.** A receipt lists the merges that took theirs on its cut's way to the target. If each side has such a merge that no base has, nothing joins, as before (`bothOverruled` in `manifest/bases.go`). A receipt from an earlier release counts as having one.

**Test.** The script of this name in `test/bugs/merges`. The model demands the refusal.

**Cost.** Receipts and reports have one more field, and a receipt grows by a number for each such merge. It does not say which keys were chosen. So once both forks have taken theirs against main, none of their keys join from a cut of main.

**Still open.** A receipt does not say at which keys a choice fell, so every key is refused. `D-forks-cannot-combine-once-both-have-chosen-at-another-key` is marked as open.
