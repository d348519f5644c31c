# Truncating any table failed every fork's transaction

**How it showed.** REPEATABLE READ transactions got 40001 for tables that they never read.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The mark of a rewrite was global.

**Fix.** It is per table, and counts only for a transaction that has locked that table.

**Test.** `test/bugs/main/D-truncating-an-unrelated-table-on-main-fails-a-forks-transaction`

**Cost.** Such a transaction reads `pg_locks` in each statement after the rewrite.
