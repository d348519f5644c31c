# LOCK TABLE held up changes of other tables

**How it showed.** In a fork, two transactions that each locked a table of their own and then indexed it deadlocked. A client that locked its list of migrations on one connection, and migrated on another, waited for ever. 0.6.0 did so only from `SHARE ROW EXCLUSIVE` up.

**Found by.** An independent test (a model's) of [an earlier fix](a-schema-change-ignored-lock-table.md) found the deadlock. Whoever fixed it found the wait.

**Cause.** `LOCK TABLE` shared the branch's writers' lock, which every schema change takes whole.

**Fix.** It shares a key of its table, which only a change of that table takes, and one of its branch for merges and rebases (`runtime_table_locks.sql`).

**Test.** `sql/D-lock-table-now-blocks-or-deadlocks-ddl-that-postgresql-lets-through`, `locks_beside_changes.sql`. `sql/B-a-merge-changes-a-table-that-the-fork-has-locked` holds the fix to what the writers' lock gave.

**Cost.** Up to three more places in the server's lock table for a lock. A migration waits up to half a second for lockers of other tables. One that first writes later than that waits for the migration, and deadlocks if that then wants its table.
