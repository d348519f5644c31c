# A merge commit ignored a choice for a rename or a directory

**How it showed.** What theirs had rejected was in the merge commit and the index.

**Found by.** An independent test of landings (a model's).

**Cause.** Repositories were joined before those choices were carried out.

**Fix.** They are joined again, with the paths that those choices decided (`merge/join.go`).

**Test.** `test/bugs/merges/B-a-merge-commit-ignores-the-choice-*`, `TestChoicesLeaveARepositoryInOneState`

**Cost.** A second pass in such a merge.
