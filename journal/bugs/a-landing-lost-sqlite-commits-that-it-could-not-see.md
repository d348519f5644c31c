# A landing lost SQLite commits that it could not see

**How it showed.** A merge had no conflict, and rows that had been committed were gone, in four ways.
The target's mount stalled with commits in a draft. `synchronous` was off and the lock was kept. The server's locks did not reach the mount, so its transaction wrote old pages over the merge's.
Or the fork had removed the log and then written the same table.

**Found by.** Reading, after an independent test (a model's). Each was then shown on the real programs.

**Cause.** A commit could return before it was sent. Only a lock told the mount that a transaction rested on a version. A discarded log was known only by a page that nothing had written since.

**Fix.** The call that ends a commit sends it. A database that is used with no lock in sight is replaced when another client edits it. A mount notes in the database's entry that a log has gone with its commits.
A page that a checkpoint has put back no longer passes for a discarded one. See [the design](../an-sqlite-database-is-one-thing.md).

**Left.** A sync cannot tell a discarded log from deleted rows. A commit with no sync, no journal and no visible unlock has no end that a mount can see.

**Cost.** In a default mount, an unsynced commit in a stream now costs what a synced one does. These are the means of 200 inserts, in three alternating runs on three nodes that shared three busy cores.

| | Before | After |
|---|---|---|
| WAL, `NORMAL` | 0.45, 0.60, 0.76 ms | 1.6, 1.8, 3.8 ms |
| `MEMORY`, `OFF` | 0.53, 0.66, 0.87 ms | 1.9, 2.2, 4.8 ms |
| WAL, `FULL` | 2.1, 2.1, 3.7 ms | 1.5, 2.4, 4.2 ms |

Local mounts are as they were. Each transaction outside WAL mode asks the mount for one more name. A program in gVisor must connect again after a merge has changed its database.

**Test.** In `test/bugs/merges`: `A-a-merge-lands-over-an-sqlite-commit-that-*`, `A-a-merge-and-an-sqlite-transaction-*`, `A-a-fork-that-discards-an-sqlite-log-*` and `D-a-merge-takes-the-deletion-*`. SQLite's `unix-none` stands in for gVisor.
