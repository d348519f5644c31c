# New sessions of main ignored `ALTER DATABASE SET`

**How it showed.** An INSERT went to the table of the old search path.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Backends read those settings at login, and nothing retired them.

**Fix.** Each login to main reads `pg_db_role_setting`, and the pool drops its backends if that has changed. An older session sets on a newer backend the values with which it started.

**Test.** `test/bugs/sql/B-new-session-of-main-ignores-alter-database-set`

**Cost.** One query for each login to main.
