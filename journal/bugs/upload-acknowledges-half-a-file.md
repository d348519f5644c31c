# `Upload` acknowledged half a file, and could write into another

**Showed.** A source that failed with an error wrapping `io.EOF` counted as ended. After a rename, the rest went into whatever had taken the name.

**Cause.** It used `errors.Is`, and sent later parts by path alone.

**Fix.** Only `io.EOF` itself ends the source. Later parts name the inode that took the first, and fail as stale otherwise.

**Test.** `test/files/upload_test.go`

**Cost.** One more call for an upload of 8 MiB or more.
