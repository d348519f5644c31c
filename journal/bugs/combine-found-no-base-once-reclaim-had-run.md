# `--combine` found no base once reclaim had run

**How it showed.** A fork landed an edit, edited the file again, and was rebased. Once that landing could no longer be reverted, a join with main's next edit had "no base in common".

**Found by.** An independent test of merges (a model's).

**Cause.** Reclaim drops main's record of a landing that every cut sees, so main's next edit no longer named the fork's write. The landed version still did, by its origin, and so seemed to hold something that main lacked.

**Fix.** Such a version counts as a base with only the writes that both sides still name (`ancestry/horizon.go`).

**Test.** `test/bugs/merges/D-combine-finds-no-base-for-a-rebased-forks-file-once-reclaim-has-run`

**Cost.** None.
