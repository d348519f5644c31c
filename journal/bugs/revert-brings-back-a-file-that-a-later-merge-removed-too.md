# A revert brings back a file that a later merge removed too

**How it showed.** Two forks removed one file and one object, made one empty directory, and landed. Reverting the first merge brought the two back and removed the directory, with no conflict.

**Found by.** The tester of the core.

**Cause.** An equal removal or directory is received and lands no version, unlike [equal contents](revert-removes-a-file-that-a-later-merge-added-too.md).

**Fix.** Still open, and not built. Landing a version for it is a small change in `merge/threeway.go`, but the promise check demands the opposite: the second merge changed nothing in its target, so a refused revert counts there as a conflict over a key that the target has not changed. So would making the file again in a branch that has seen only the first removal. No change can pass both that rule and this case. Git's revert also brings such a file back, and no contents are lost.

**Test.** `test/bugs/merges/B-revert-brings-back-a-file-that-a-later-merge-removed-too`, which is expected to fail.

**Cost.** None.
