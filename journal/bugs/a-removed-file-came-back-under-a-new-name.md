# A removed file came back under a new name

**How it showed.** Main removed a file, and a fork renamed it or its directory. It landed with no conflict.

**Found by.** An independent test of merges (a model's).

**Cause.** The two removals were equal, and the addition was unopposed.

**Fix.** A rename against a removal is a conflict, in either direction. Renames are traced by contents too (`merge/renames.go`). The seeded comparison with git then found the same for a file that both sides had pulled (`gitrepo/renames.go`).

**Test.** `test/bugs/merges/B-a-file-that-main-removed-comes-back-*`, `TestTwoRenamesOfOneFileConflict`

**Cost.** If both sides removed a file, the merge lists the target's changes.
