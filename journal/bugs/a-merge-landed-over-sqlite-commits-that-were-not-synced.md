# A merge landed over SQLite commits that were not synced

**How it showed.** A server in WAL mode with `synchronous = NORMAL` committed a row. A merge, revert or sync that changed the database landed within five seconds, with no conflict, and the row was gone. Only the next `tine sync` said so.

**Found by.** `test/files/testdata/sqlite_landings.py`, in its first run.

**Cause.** SQLite syncs no such commit, so it was still in the mount's draft, which the landing could not see and then voided.

**Fix.** A default mount finds the end of each commit in a log. It sends one that follows a pause before the write returns, and those that follow within 25 ms at the end of that time. So a landing either meets a changed log, or makes the commit fail.

An independent test of this (a model's) found that a transaction which outgrows its cache rewrites its frames' headers after the last page. The last of those is now sent at once too: `A-a-merge-lands-over-a-large-sqlite-commit-that-was-not-synced`.

**Left.** A source that is cut, changes the database and lands, all before such a group has been sent, still voids it. That takes a mount that is stalled.
A claim on the log for as long as it has a draft would refuse that until the claim ran out. It was not built: it costs three calls for each lone commit, even at `FULL`.
With `synchronous = OFF` and a journal that is not deleted, a commit is still sent only when the mount gives up its lock.

**Cost.** Three runs each, on three nodes that shared three cores. A lone commit at `NORMAL` took 1.0 to 1.5 ms, and takes 2.8 to 9.9, as one at `FULL` does. In a stream it took 0.36 to 0.48 ms, and takes 0.43 to 0.58. `FULL` is as it was.

**Test.** `TestSQLiteThroughLandings`.
