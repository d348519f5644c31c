# A half-written copy hid an original that was whole

**Showed.** The tree's disk filled while write-back copied an attached file. After the tree was moved to a larger disk, forks got `EIO` for that file, and write-back failed on it for good.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Blobs are written in place, since nothing points to one before it is whole. That is false of an original's copy, whose ID is in its extents from the attach on. Once the file's tag had moved, a read found the copy, and compared digests only if there was none.

**Fix.** A copy is written under a temporary name and renamed, so a failure also gives its space back. A read treats a damaged copy, as 0.6.0 may have left, like a missing one, and write-back then replaces it.

**Test.** `test/bugs/operating/A-a-full-tree-that-is-moved-to-a-larger-disk-leaves-forks-an-unreadable-file`, `TestHalfWrittenCopyOfAnEarlierReleaseIsReplaced`.

**Cost.** One rename for each 8 MB that is copied.
