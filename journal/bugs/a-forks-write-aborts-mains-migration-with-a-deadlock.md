# A fork's write aborted main's migration

**How it showed.** `CREATE INDEX` and then `ALTER TABLE` failed with 40P01.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The fork held a weak lock on a side table and waited for main's. PostgreSQL reports that cycle at once, to main.

**Fix.** `tine.seize` catches it, ends the forks' transactions that wait there, and tries again for five seconds.

**Test.** `test/bugs/main/C-a-forks-write-aborts-mains-migration-with-a-deadlock`

**Cost.** Those forks lose their sessions, as they do when they hold up DDL.
