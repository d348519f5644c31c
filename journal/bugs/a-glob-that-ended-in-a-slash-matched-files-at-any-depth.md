# A glob that ended in a slash matched files at any depth

**How it showed.** `files:build*/` left out `src/builder.go`. `files:**/logs` left out git's reflogs too, and the next `--combine` had no base.

**Found by.** An independent test of landings (a model's).

**Cause.** The slash was cut off before the glob was searched for one. Globs knew nothing of git.

**Fix.** Such a glob counts from the root and matches directories. A glob reaches git's own files only if it spells `.git` (`merge/exclude.go`).

**Test.** `test/bugs/merges/B-an-exclusion-that-ends-in-a-slash-*`, `TestAGlobLeavesOutNoneOfGitsOwnFiles`

**Cost.** None.
