# Git takes a reverted file for changed if its index is split or not restored

**Showed.** After a revert, `git diff-index` listed a file that was as committed. So it did with a split or sparse index, with one of SHA-256, and if the merge had not changed the index. A plain index that the revert restored was right.

**Found by.** Whoever fixed the plain index, by reading. The tester of the known issues made it happen.

**Cause.** A revert [gives files new times](make-misses-a-source-file-that-a-merge-or-a-revert-changed.md), so that `make` sees them. It wrote those into an index only if it restored one that it could read.

**Fix.** Any index is [changed in place](../file-times.md#gits-index), whether or not it lands.

**Test.** The script of this name in `test/bugs/files`, and `D-git-takes-a-reverted-file-for-changed-if-its-index-is-not-restored`.
