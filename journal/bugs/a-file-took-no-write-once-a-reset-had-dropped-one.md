# A file took no write once a reset had dropped one

**How it showed.** In a default mount every write to the file failed with `ESTALE`, by new descriptors too, for as long as any writer kept it open.

**Found by.** `make promises`, once its judge no longer excused these errors.

**Cause.** The failure belonged to the file, and ended with its last writer.

**Fix.** Only the descriptors that wrote the dropped draft are barred, until their `fsync`, or a `close` by the thread that wrote. A child's close of its copy does not count, since nobody hears its outcome.

**Test.** `test/bugs/files/B-a-file-that-stays-open-takes-no-write-once-a-reset-has-dropped-one`

**Cost.** None.
