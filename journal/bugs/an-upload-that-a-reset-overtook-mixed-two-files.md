# An upload that a reset overtook mixed two files

**How it showed.** The Go client replaced a file of 12 MiB across a reset, and succeeded. The file had 8 MiB of the old contents.

**Found by.** An independent test of the clients (a model's).

**Cause.** Each part checked only the file's inode, which the snapshot's file had too.

**Fix.** `WriteFile` stores first and commits once. `Upload` promises a file that grows, and cannot read its stream again after a rebase. So each of its parts names the write that it follows, and fails if the file's last is another. That also stops it from mixing with another client's write.

**Test.** `test/bugs/assorted/B-an-upload-that-a-reset-overtakes-is-acknowledged-with-half-of-the-old-file` and `TestUploadFailsIfAnotherClientRewritesItsFile`.

**Cost.** None.
