# A sparse checkout removed main's files

**How it showed.** A fork's `git sparse-checkout set` landed, and main's `git status` was clean.

**Found by.** An independent test of landings (a model's).

**Cause.** To a merge those were removals like any other.

**Fix.** It is a conflict on the git directory (`merge/sparse.go`).

**Test.** `TestChoicesLeaveARepositoryInOneState`

**Cost.** The fork runs `git sparse-checkout disable` first, or takes ours.
