# A refresh conflicts over a converted table without a key that main left out

**Showed.** A fork added a row to a table without a key, converted a column, and landed without that table. Its refresh was a conflict, although main had never written to the table. Theirs lets it go ahead, and keeps the fork's rows.

**Found by.** Whoever tried to break [the fix that it came with](a-forks-conversion-brings-back-a-keyless-row-that-main-deleted.md). The build before that takes the refresh. Without the conversion, both builds have a conflict over the row.

**Cause.** By reading, `outlastsCancellations` (`land/ledgers.go`) cannot tell a row that main left out from one that it took and removed.

**Still open.** No fix was tried.

**Test.** The script of this name in `test/bugs/merges` is expected to fail. It passes if the table has a key.
