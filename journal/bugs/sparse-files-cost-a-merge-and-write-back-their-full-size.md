# Sparse files cost a merge and write-back their full size

**How it showed.** A winner that cleaned away an untracked image of a terabyte had no answer. Write-back of 32 sparse files named `index` took a node past 4 GB.

**Found by.** An independent test of the doors (a model's).

**Cause.** The guard hashed each file that it weighed. Write-back read every possible index whole, as many at once as it had jobs. A merge also kept the index of any number of working trees.

**Fix.** A large untracked file that is removed or resized is not read, nor is any with over 1 GiB of holes. Write-back's jobs share 128 MiB for indexes, and as much for the rest of split ones. Each step of a merge holds at most 384 MiB of indexes, and the guard has one budget for the objects of all its working trees.

**Test.** `test/bugs/scale/C-a-merge-reads-every-hole-*`, `C-write-back-of-sparse-files-named-index-*` and `C-a-forks-many-git-links-*`; `TestALargeFileThatCanEqualNoBlobIsNotRead`.

**Cost.** A tracked file with that many holes counts as edited unless the index has its stat data. A merge that touches more indexes than that is refused.
