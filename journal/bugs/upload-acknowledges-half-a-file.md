# `Upload` acknowledged half a file, and could write into another

**Showed.** A source that failed with an error wrapping `io.EOF` counted as ended. After a rename, the rest went into whatever had taken the name.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** It used `errors.Is`, and sent later parts by path alone.

**Fix.** Only `io.EOF` itself ends the source. Later parts name the inode that took the first, and fail as stale otherwise.

**Test.** `test/files/upload_test.go`

**Cost.** One more call for an upload of 8 MiB or more.

**Tried afterwards.** With the plain and the cached client, removing or replacing the file, moving its directory and breaking the source each failed the upload, and left other files alone. A new hard link did no harm. If another client truncates the same file meanwhile, the upload succeeds and leaves a hole, as on a disk.
