# A huge sparse file held up write-back

**How it showed.** After `truncate -s 1T` on main, a small file had not reached its real path in ten seconds.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The file's holes were read three times: for its digest, to write it, and for the fingerprint that guards a swap. Write-back takes one step at a time.

**Fix.** Holes are skipped, in main's extents and in real files (`blob/sparse.go`). A file of over 1 GiB gets a digest of its size and of its blocks that are not all zeros. The ledger marks that kind, so digests from earlier releases still match.

**Test.** `test/bugs/operating/D-a-huge-sparse-file-holds-up-write-back`, and `TestSparseSumDependsOnlyOnTheBytes`.

**Cost.** If a node of an earlier release died in the swap of such a file, the old file is kept beside its path.

**What is left.** A file that was sparse when it was attached is preserved with its zeros. Any large file still holds up the step that it is in.

**Tried afterwards.** An attached and a new sparse file of over 1 GiB matched plain copies after each of three rounds of random writes and truncations. Two that differed in the place of one byte were a conflict.
