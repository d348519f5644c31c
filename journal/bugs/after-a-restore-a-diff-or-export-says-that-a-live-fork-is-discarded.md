# After a restore, a diff or an export said that a live fork was discarded

**How it showed.** It was a fork on a row host that had changed its schema. An SQL session on it mended that.

**Found by.** The tester of the operator's tools.

**Cause.** A restored host forgets main's generations, which are the parents of its branches' own, and a missing parent was taken for a discard.

**Fix.** When a parent is missing, main's generation at the branch's cut is recorded again first (`store/catalog.go`).

**Test.** `test/bugs/operating/B-after-a-restore-a-diff-or-export-says-that-a-live-fork-is-discarded`

**Cost.** None.
