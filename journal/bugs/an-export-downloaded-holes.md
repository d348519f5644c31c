# An export downloaded a sparse file's holes

**Showed.** The export of a fork with one file of 1 TiB, of which a byte was written, did not end.

**Found by.** An independent test (a model's).

**Cause.** The directory that it writes skips the holes that its source names, and the export named none.

**Fix.** It names the file's. A checkout has [a fix of its own](a-checkout-downloaded-holes.md).

**Test.** `test/bugs/scale/C-an-export-downloads-every-hole-of-a-sparse-file`.

**Cost.** None.
