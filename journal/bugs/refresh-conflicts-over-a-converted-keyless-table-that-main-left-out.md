# A refresh conflicts over a converted table without a key that main left out

**Showed.** A fork added a row to a table without a key, converted a column, and landed without that table. Its refresh was a conflict, although main had never written to the table. Theirs lets it go ahead, and keeps the fork's rows.

**Found by.** Whoever tried to break [the fix that it came with](a-forks-conversion-brings-back-a-keyless-row-that-main-deleted.md). The build before that takes the refresh. Without the conversion, both builds have a conflict over the row.

**Cause.** By reading, `outlastsCancellations` (`land/ledgers.go`) cannot tell a row that main left out from one that it took and removed.

**Fix.** The plan now has main's gaps (`Astray`). If main brings no writes to such a table, the fork's entries that an exclusion kept from main are not cancelled.

**Not built.** The same for a table that the fork has not rebuilt, where the conflict is documented. A table that lands whole after an exclusion brings main the rows of the gap, and a refresh that did not cancel those would double them.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.
