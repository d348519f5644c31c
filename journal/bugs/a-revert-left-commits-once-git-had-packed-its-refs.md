# A revert left commits once git had packed its refs

**How it showed.** After `git gc`, the files went back, and the branch and tags stayed. Choices among git's files could switch the branch, or drop a tag.

**Found by.** An independent test of landings (a model's).

**Cause.** Both went file by file, and the value lay in another file.

**Fix.** Refs are put back by their meaning, in bare repositories too (`gitrepo/mend.go`).

**Test.** `test/bugs/merges/B-a-revert-leaves-the-merges-commits-*`, `TestARevertFindsRefsThatABareRepositoryHasPacked`

**Cost.** A revert reads the refs.
