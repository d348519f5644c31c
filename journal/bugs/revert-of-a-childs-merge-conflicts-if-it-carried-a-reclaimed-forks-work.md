# The revert of a child's merge conflicts if that carried a reclaimed fork's work

**How it showed.** In a run of the promise check, a branch reverted a descendant's merge, which carried only its descendants' work. Its next merge was refused at a row that the target had not changed. Nothing is lost.

**Found by.** The second reader of the promise check. The first guess, that the target's own reverts were the cause, was wrong.

**Cause.** One of those descendants had been discarded and forgotten before the merge. `descends` in `internal/manifest/gap.go` then cannot place it, so its work counts as foreign, and the revert
[leaves a gap in every branch that the merge brought](revert-of-a-childs-merge-conflicts-if-it-carried-other-work.md). Without the discard, the same merge lands.

**Fix.** A receipt records its branch's ancestors, and passes them on once the branch is forgotten.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** One optional field in a receipt, which is empty for a fork of main.
