# After a reset, SQLite forgot commits that the snapshot had, or died

**How it showed.** A connection in WAL mode stayed open in a default mount. After a reset it lacked rows that a fork of the snapshot had, or died of `SIGBUS`.

**Found by.** An independent test of resets (a model's).

**Cause.** SQLite never syncs `-shm`, the mapped index of its log, so the snapshot had an old or short one. The first process to open a database empties that file, but after a reset none is the first.

**Fix.** At a reset, the mount empties an open and locked `-shm` file, and keeps its size. SQLite rebuilds it from the snapshot's log. A transaction or checkpoint that has it locked for writing just then
fails to write the database and its log, and the index is emptied again before the next lock. See [SQLite across a reset](../sqlite-across-a-reset.md).

[Committing the index at each unlock](../committing-at-unlock.md) had failed. Having the snapshot ask mounts for their pages was not built: SQLite changes the index after it has synced the log, so a commit between that question and the cut would still be forgotten.

**Tests.** `TestOpenSQLiteConnectionsSeeWhatAForkOfTheSnapshotDoes`, and in `test/bugs/files`: `A-sqlite-in-a-default-mount-loses-commits-that-the-snapshot-has`, `D-a-reset-kills-a-program-that-has-an-sqlite-database-in-wal-mode`

**Cost.** That file differs from the snapshot's at once. Another program's unsynced mapping is not covered: it goes back to what was acknowledged.
