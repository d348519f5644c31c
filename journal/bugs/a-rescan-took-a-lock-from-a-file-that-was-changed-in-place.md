# A rescan took a lock from a file that was changed in place

**Showed.** After `chmod` on the real tree and a rescan, a held lock excluded nobody, and its holder's writes failed.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** A rescan gave every file that it adopted a new inode number.

**Fix.** A file whose real inode is the same keeps its number. The first fix compared only real inode numbers, which a disk reuses, and so let an old descriptor write into a new file. The time of birth now tells them apart. Where the file system has none, the size and time must be unchanged.

**Test.** `test/bugs/operating/B-a-rescan-of-a-changed-mode-gives-a-held-file-lock-to-another-process`, `TestAFileIsNotTheOneWhoseNumberItWasGiven`.

**Cost.** None.
