# SQLite lost commits after a rebase

**How it showed.** A second connection came and went, and 1 of 5 committed rows was left. Outside WAL mode, writes failed as on a moved file. A reset to a snapshot of the main that had taken the database changed its number too.

**Found by.** An independent test of the mounts (a model's). The failing writes were found by a model that used Tine as a user would.

**Cause.** The open file got another inode number, by which SQLite tells its own connections to one file.

**Fix.** Merges and rebases keep numbers: [a file keeps its identity](../a-file-keeps-its-identity.md).

**Test.** `test/bugs/files/A-sqlite-loses-commits-in-one-mount-after-a-rebase`, `test/bugs/files/D-after-a-rebase-an-open-sqlite-database-cannot-be-written`, `test/bugs/files/A-sqlite-loses-commits-after-a-reset-to-the-main-that-took-its-database`

**Cost.** See that entry.
