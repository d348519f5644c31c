# `cp` of a mapped file copied zeros

**Showed.** A file filled through a mapping was copied as one hole.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `SEEK_DATA` knew nothing of dirty pages.

**Fix.** The mount has the kernel write them back before it answers. A file that may be mapped also shows at least one block, since `tar --sparse` goes by that.

**Test.** `test/bugs/files/B-cp-of-a-mapped-file-copies-zeros`

**Cost.** A seek for a hole drops the pages of a file that is open for writing.
