# A checkpoint emptied the SQLite log that a merge had landed

**How it showed.** A server truncated its log, and a merge then landed a row there. Seconds later the row was gone.

**Found by.** An independent test (a model's).

**Cause.** SQLite does not sync that truncation, and the mount voided only drafts with bytes. Nor did a commit name the version of the log that it was built on.

**Fix.** A truncation is voided too. Each commit to a locked database's files expects the log's version, as it did the file's.

**Cost.** One more lookup in each such commit.

**Test.** `A-a-servers-checkpoint-from-before-a-merge-empties-the-sqlite-log-that-the-merge-landed`.
