# Write-back filled in a sparse file

**How it showed.** One byte in a file of 400 MB took 400 MB of the real tree.

**Cause.** Every byte was written.

**Fix.** Write-back and export leave a hole for each 64 KiB of zeros.

**Test.** `test/bugs/guards/C-sparse-file-of-a-merged-fork-fills-the-real-tree`

**Cost.** Zeros that were written become holes too. Holes are still read, for the digest.
