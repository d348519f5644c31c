# A new column behind a long merge stops a row host

**Showed.** Main added a column while a merge into a fork was using the table on a host. New forks there could read no table until the merge ended.

**Found by.** Run 50 of [the promise check](../promise-checks.md).

**Cause.** `tine.reshape` waits for the merge's locks, in the host's turn.

**Tried first, and taken out.** As [for an index](an-index-behind-a-long-merge-stopped-a-row-host.md), the turn waited 100 ms, and then left the table behind with its old layout, as a sketch. New forks read another table within 0.2 s. But:

- A new fork's statements on the changed table failed with `column r.c3 does not exist`, where they had waited. The door builds a statement's views before it knows which tables to wait for.
- That also happened behind any fork's open transaction, which is far commoner. A wait of 100 ms is too short to end one, so the errors went on.

**Fix.** A table is left with its old layout only if a merge, or other work of Tine's, has held it for a second (`follow/unshaped.go`). Forks' open transactions are waited for as before.
The door asks whether the tables have their columns before it builds anything over them, and otherwise waits and translates again. A mirror waits for all such tables.

**Test.** `test/bugs/scale/C-a-new-column-behind-a-long-merge-stops-a-whole-row-host`, `C-a-table-whose-change-waits-for-a-merge-is-right-afterwards` and `TestColumnsThatWaitForAMergeHoldUpOnlyTheirTable`.

**Cost.** A look at `pg_locks` for each table that main changes, and one in each turn while a table waits. The host still stops for up to a second behind a merge that has just begun.
