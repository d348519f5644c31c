# A write that failed was in a local mount's removed file

**How it showed.** With a full `TMPDIR`, an append failed and the file had grown by it.

**Found by.** An independent test of the mounts (a model's).

**Cause.** The mount made the write in memory, and then moved the file's writes to disk. It reported the second step's failure.

**Fix.** It moves the earlier writes first.

**Test.** `test/bugs/files/B-a-write-that-fails-on-a-full-disk-is-in-a-local-mounts-removed-file`

**Cost.** None.
