# A merge landed an SQLite log over the other side's database

**How it showed.** A server in a fork committed a row, in WAL mode, and stayed open. Main committed another and closed. The merge met no conflict, and main's row was gone.

**Found by.** An independent test of the newest changes (a model's).

**Cause.** The fork had written only `app.db-wal`, and main only `app.db`. The log's pages then stood for main's. A rebase, a revert, an exclusion and a choice could each part the two in the same way.

**Fix.** A database comes whole from one side. If the merged log is not that of the side whose file is kept, that is a conflict at the file, and a choice there takes the file, its logs and its index. To exclude the file leaves its log out. A database is known by its first 16 bytes, so an encrypted one is not.

**Test.** `test/bugs/merges/A-a-merge-lands-an-sqlite-log-over-mains-changed-database` and `A-a-landing-gives-an-sqlite-database-one-sides-file-and-the-others-log`.

**Cost.** Six lookups for each landing file whose size is a multiple of 512. Not timed.

**Afterwards.** An independent test of this fix (a model's) found that a spent journal, as `PERSIST` leaves it, made a conflict. And a revert succeeded and kept its rows, once a reader had moved them from the log into the file; that is now a conflict. The cases are `D-excluding-a-persistent-sqlite-journal-makes-a-conflict-with-an-unchanged-main` and `B-a-revert-succeeds-and-keeps-the-sqlite-rows-that-came-in-a-log`.

A second such test found that an open transaction's journal begins with zeros too, and was rolled back into a file that the merge had replaced. And a fork that had only read a database brought back a log's reverted rows in the file. Both are now conflicts: `A-a-failed-sqlite-commit-rolls-back-the-database-that-a-merge-has-replaced` and `B-a-fork-that-only-read-an-sqlite-database-brings-back-reverted-rows`.
