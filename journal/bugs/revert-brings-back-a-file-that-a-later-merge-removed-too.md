# A revert brings back a file that a later merge removed too

**How it showed.** Two forks removed one file and one object, made one empty directory, and landed. Reverting the first merge brought the two back and removed the directory, with no conflict.

**Found by.** The tester of the core.

**Cause.** An equal removal or directory is received and lands no version, unlike [equal contents](revert-removes-a-file-that-a-later-merge-added-too.md).

**Fix.** Still open. Landing a version for it is a small change in `merge/threeway.go`, but the promise check demands the opposite: the second merge changed nothing in its target, so a refused revert counts there as a conflict over a key that the target has not changed. So would making the file again in a branch that has seen only the first removal. No change can pass both that rule and this case. A second reading agreed: that check's replay keeps the target's version when both sides removed a key, so it counts a refusal as a breach of P29, and a revert that leaves the removal as one of P35. Git's revert also brings such a file back, and no contents are lost.

**Tried.** Three fixes were built. Each passes the case, and each refuses work that lands today.

| The second merge lands | What is then a false conflict |
|---|---|
| Its own version, as for equal contents | Making the file again, in the first fork or in one made between the merges: at its merge, with `--combine` too, and at its refresh |
| A new version with the first one's origin | The merge of the fork made between them. A plan leaves out the receipts that both sides inherit, so it does not know that origin. |
| That, and a version counts as unchanged if the base has its origin | None of those, and `TestRandomTrees` passes. But a revert of the second merge then writes the removal again, as main's own. After it the first cannot be reverted, and a fork that makes the file again conflicts. |

A version has one origin, and this needs two: the removal must stay the first fork's for merges, and be the second's for reverts. That takes a new field in the shards' records, or a list of such keys in the log of merges, and a change to the promise check.

**Test.** `test/bugs/merges/B-revert-brings-back-a-file-that-a-later-merge-removed-too`, which is expected to fail.

**Cost.** None.
