# A winner emptied an engineer's SQLite database

**How it showed.** A winner ran `: >dev.db` on an untracked database of main's, and that landed with no conflict.

**Found by.** An independent test (a model's).

**Cause.** Any change that kept the file's inode passed for SQLite's own write.

**Fix.** The result must be a database whose counters of commits and of schemas have not gone back. Outside WAL mode, other contents need a later commit.

**Left.** A copy of another database with higher counters still passes, as a `DROP TABLE` does.

**Cost.** One more read of 100 bytes for each such database.

**Test.** `test/bugs/merges/A-a-winner-overwrites-an-engineers-untracked-*`; the shapes `database-begun-again` and `database-copied-over` in `test/combine`.
