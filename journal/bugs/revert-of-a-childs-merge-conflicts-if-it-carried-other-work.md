# The revert of a child's merge conflicts if that carried other work

**Showed.** A branch reverted its child's merge, which also carried a cousin's row. The revert of the child's own row was then a conflict in a fork of the child. Nothing is lost, and ours lands it.

**Found by.** The tester of the core.

**Cause.** If a merge brought anything foreign, its revert leaves a gap in every branch that it brought, descendants included.

**Fix.** The child may have written over another branch's row, and its own earlier versions are reclaimed. But the other branch still has its own, at the cut that the receipt holds.
So the revert asks each such branch which of the revert's keys it wrote (`manifest/revert.go`), and the descendants' gaps name just those. A merge now heeds the keys that a gap names, where only joins did.

**Not built.** Leaving out the descendants' gaps altogether, which would undo the other branch's write with no conflict. Going by whether the target has any of the other work, which mends the script and not the check's history.

**Test.** The script of this name in `test/bugs/merges`, and `TestARevertOfAChildsMergeLeavesOutOnlyTheRowsThatOthersWrote`.

**Cost.** Such a revert looks its keys up in each of the other branches, and may copy them to its row host. It waits 5 s for each store before it does without. One optional field in a receipt.

**What is left.** The gaps are whole, as before, if the merge changed the schema or one of the other branches is discarded. A key that another branch only took from the child counts as written by it.
`D-revert-of-a-childs-merge-conflicts-if-it-carried-a-reclaimed-cousins-work` shows one of these, and is expected to fail: nothing then says which keys the cousin wrote.
[Ancestry by key](../ancestry-by-key.md) seemed to have fixed that case, but it passed only by outrunning reclaim, and once did not. Its twin for a discarded cousin now keeps that from being reclaimed.

**Tried afterwards.** It did not hold where the child had [moved the other branch's work](reverting-a-childs-merge-removes-mains-work-that-the-child-had-moved.md), which is now fixed. It held for edits in place of main's and a cousin's new rows, after main's `TRUNCATE`, and for a discarded cousin's row that came by way of main. Row hosts were not tried.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
