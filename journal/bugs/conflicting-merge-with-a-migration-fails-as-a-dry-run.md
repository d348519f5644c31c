# A conflicting merge with a migration failed as a dry run

- **Seen.** A merge with a conflict in a file exited 1, saying that a dry run could not tell.
- **Cause.** Once files conflict, rows are staged as a dry run, which tried the DDL on main. Its error replaced the report.
- **Fix.** A merge that is refused already stops before it alters main, and an `unsupported` error does not hide known conflicts.
- **Test.** `test/bugs/core/D-conflicting-merge-with-a-migration-fails-as-a-dry-run`
- **Cost.** Its report lacks the conflicts that only running the DDL would show.

**Found by.** The search of 0.4.0 that made the list of known bugs.
