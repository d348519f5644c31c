# A sync put its SQLite log over another's database

**How it showed.** A checkout had a commit in `app.db-wal`, and a rebase brought main's commit in `app.db`. The sync succeeded, and the log's pages hid main's row.

**Found by.** An independent test of the clients (a model's).

**Cause.** Merges and mounts keep a database whole. A sync judged each path alone.

**Fix.** A commit that changes a database's file or log expects all three parts to be as the checkout last saw them, absent ones too. With `--overwrite`, all become the checkout's.

**Test.** `test/bugs/files/A-a-sync-lands-an-sqlite-log-over-a-database-that-the-branch-has-changed` and `A-a-sync-lands-an-sqlite-file-under-anothers-log`.

**Cost.** A read of 16 bytes from each changed file whose size is a multiple of 512.
