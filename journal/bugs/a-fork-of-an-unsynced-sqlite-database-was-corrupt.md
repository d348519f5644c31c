# A fork of a busy SQLite database with `synchronous = OFF` was corrupt

**How it showed.** A program committed without pause in a default mount, with a rollback journal and no syncs. Of 25 forks taken meanwhile, 11 had a damaged database. So had a reset to such a snapshot.

**Found by.** The test of busy writers through resets, once it ran in default mounts.

**Cause.** Closing the journal committed it, while the database's draft waited for its lock to be idle. A fork got the latest transaction's journal and a far earlier database, and rolled the one back over the other.

**Fix.** The drafts of a locked database and of its journal and log share a commit. A transaction of more than one draft's size, or one whose locks the mount does not see, is still as on a disk that loses power, which SQLite does not promise to survive without syncs.

**Tests.** `TestAForkHasAnUnsyncedDatabaseAsOfItsJournal`, and `busy` in `sqlite_moves.py`

**Cost.** Such a transaction's pages are sent with its journal, in the same commit.
