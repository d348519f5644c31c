# An export downloaded a sparse file's holes

**Showed.** The export of a fork with one file of 1 TiB, of which a byte was written, did not end.

**Found by.** An independent test (a model's).

**Cause.** The directory that it writes skips the holes that its source names, and the export named none.

**Fix.** It names the file's. A checkout still reads them, since it sums up each file with all its zeros. That is open: `C-a-checkout-downloads-every-hole-of-a-sparse-file`.

**Test.** `test/bugs/scale/C-an-export-downloads-every-hole-of-a-sparse-file`.

**Cost.** None.
