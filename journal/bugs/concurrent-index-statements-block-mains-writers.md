# Concurrent index statements block main's writers

**How it showed.** Beside overlapping transactions of two seconds, an `UPDATE` on main waited over a second for a lock during `CREATE INDEX CONCURRENTLY` and `DROP INDEX CONCURRENTLY`.

**Cause.** The statement's event trigger makes or drops the same index on the table's history, which every writer uses. Inside a transaction it cannot do that concurrently.

**Fix.** None yet, and none was tried. A background round could build the history's index. It could not be left to drop one, since until then the index would reject values that main takes again.

**Test.** `test/bugs/main/C-concurrent-index-statements-block-mains-writers`

**Cost.** It is open.
