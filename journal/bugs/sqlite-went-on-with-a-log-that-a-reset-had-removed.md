# SQLite went on with a log that a reset had removed

**How it showed.** A database in WAL mode was closed at the checkpoint, and a server had it open at the reset. The server kept its old rows, committed to the removed log with `synchronous = NORMAL`, deleted another program's log as it closed, or died of `SIGBUS`.

**Found by.** An independent test of the latest fixes (a model's).

**Cause.** The removed log refused only reads and syncs, and SQLite reads no empty log. A local mount left the removed index valid. A default mount failed to commit it, which set its size back under the mapping.

**Fix.** The removed index is blank and keeps its size, so SQLite turns to the log. That fails `fstat` and writes too.

A process's connections share one index, so its next connection would have used the new log with the removed index. A default mount refuses that one's locks, and a local mount its lookup of the log.

A second tester (a model) showed the same after a merge or a local mount's rebase, and after a merge that edits only the log. They are now treated alike. For a while the rebuilt index made the first worse.

To keep both files, emptied, would let the server go on. That was not built: the branch would show names that the snapshot lacks, and where the snapshot has another log, an open file would change its number.

**Tests.** `TestAProcessWhoseIndexAResetRemovedMustCloseAllItsConnections`, `test/bugs/files/A-closing-*sqlite-*`, and four cases among `test/bugs/files/?-after-a-reset-*sqlite*`

**Cost.** Such a process must close all its connections to the database before it can use it again.
