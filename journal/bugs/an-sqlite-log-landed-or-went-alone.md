# An SQLite log landed or went alone

**How it showed.** Git ignored an engineer's database, and not its `-wal`. A winner's `git clean` removed the log, with every commit since the last checkpoint. A winner's server wrote only the log, and that landed although the database was left out.

**Found by.** An independent test (a model's).

**Cause.** A database was checked only if its file differed between the sides.

**Fix.** To [discard a log's commits](../an-sqlite-database-is-one-thing.md) is a conflict, and a sync refuses it. An exclusion of a database, or git's ignoring it, covers its other files.

**Cost.** A merge that replaces a log with bytes reads that, and the parts of the file that it covers.

**Tests.** `A-a-winner-that-cleans-removes-the-log-of-an-engineers-sqlite-database`, `A-a-winners-log-lands-on-an-engineers-ignored-sqlite-database` and `A-a-fork-that-cleans-and-then-writes-loses-the-commits-in-an-sqlite-log`.
