# A sparse checkout removed main's files

**How it showed.** A fork's `git sparse-checkout set` landed, and main's `git status` was clean.

**Found by.** An independent test of landings (a model's).

**Cause.** To a merge those were removals like any other.

**Fix.** It is a conflict on the git directory (`merge/sparse.go`). The first fix waited for `info/sparse-checkout` to land, and a second independent test got past it with a submodule, and by excluding `.git`. It now starts from the removals.

**Test.** `test/bugs/merges/A-*sparse-checkout*`, `TestChoicesLeaveARepositoryInOneState`

**Cost.** The fork runs `git sparse-checkout disable` first, or takes ours.
