# A revert brings back a file that a later merge removed too

**How it showed.** Two forks removed one file and one object, made one empty directory, and landed. Reverting the first merge brought the two back and removed the directory, with no conflict.

**Found by.** The tester of the core.

**Cause.** An equal removal or directory is received and lands no version, unlike [equal contents](revert-removes-a-file-that-a-later-merge-added-too.md).

**Fix.** Still open, and not built. Landing a version for it is a small change in `merge/threeway.go`, but the promise check demands the opposite: the second merge changed nothing in its target, so a refused revert counts there as a conflict over a key that the target has not changed. So would making the file again in a branch that has seen only the first removal. No change can pass both that rule and this case. A second reading agreed: that check's replay keeps the target's version when both sides removed a key, so it counts a refusal as a breach of P29, and a revert that leaves the removal as one of P35. Git's revert also brings such a file back, and no contents are lost.

**Test.** `test/bugs/merges/B-revert-brings-back-a-file-that-a-later-merge-removed-too`, which is expected to fail.

**Cost.** None.
