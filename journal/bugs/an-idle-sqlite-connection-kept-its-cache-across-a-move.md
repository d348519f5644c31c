# An idle SQLite connection kept its cache across a move

**How it showed.** Its next commit brought stepped-over rows back, and removed another program's row or main's.

**Found by.** An independent test of the latest fixes (a model's).

**Cause.** Outside WAL mode SQLite trusts its cache while the header's change counter stands. A reset set that back, and another commit counted up to the same number.
In WAL mode it goes by the index, which a rebase left as it was though main had edited the database.

**Fix.** A mount remembers the highest counter that has passed through it. If a commit of SQLite's repeats one from before a reset, the mount gives it the next unused number. The reset itself still shows the snapshot's bytes.
When a rebase edits an open database, a default mount has the index rebuilt, as it does at a merge, and a local mount gives its header a new counter.

[Some histories](../sqlite-across-a-reset.md#left) still repeat a number.

**Tests.** `TestCommitsAfterAResetRepeatNoCounter` and `test/bugs/files/A-after-a-re*-an-idle-sqlite-connection-overwrites-*`

**Cost.** Eight bytes of the header may differ from those that SQLite wrote.
