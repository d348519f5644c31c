# A fork of a busy SQLite database with `synchronous = OFF` was corrupt

**How it showed.** A program committed without pause in a default mount, with a rollback journal and no syncs. Of 25 forks taken meanwhile, 11 had a damaged database. So had a reset to such a snapshot.

**Found by.** The test of busy writers through resets, once it ran in default mounts.

**Cause.** Closing the journal committed it, while the database's draft waited for its lock to be idle. A fork got the latest transaction's journal and a far earlier database, and rolled the one back over the other.

**Fix.** The drafts of a database and of its journal and log share a commit, and the database is committed before either is removed.

The first fix had three gaps, and an independent test (a model's) got a damaged fork through the first two:

- It knew a database only by its locks, which gVisor hides.
- After a transaction of more than 8 MiB, the journal was removed while the database's last pages were still in a draft.
- It chose the drafts when the commit was queued, and a full batch could part them. They are now chosen as it is sent.

The first test had passed for the wrong reason: starting `tine fork` closed a copy of the database's descriptor, which commits its draft.

**Tests.** `TestAForkHasAnUnsyncedDatabaseAsOfItsJournal`, and `busy` in `sqlite_moves.py`

**Cost.** Such a transaction's pages are sent with its journal, in the same commit.
