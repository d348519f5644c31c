# Write-back filled in a sparse file

**How it showed.** One byte in a file of 400 MB took 400 MB of the real tree.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Every byte was written.

**Fix.** Write-back and export leave a hole for each 64 KiB of zeros.

**Test.** `test/bugs/guards/C-sparse-file-of-a-merged-fork-fills-the-real-tree`

**Cost.** Zeros that were written become holes too. Holes are still read, for the digest.
