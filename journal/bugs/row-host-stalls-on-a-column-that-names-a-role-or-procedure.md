# A row host stalled on a column that named a role

**How it showed.** Every new fork's first connection waited, for all tables.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Rows travel as text, and the host could not read these.

**Fix.** It refuses that table and follows the rest (`TestAHostRefusesOnlyTheTableThatItCannotRead`). It does so only if main's schema is no later than its own, since a new label of an enum fails in the same way.

**Test.** `test/bugs/main/C-row-host-stalls-on-a-column-that-names-a-role-or-procedure`

**Cost.** Earlier forks on that host lose the table too, until a copy succeeds. Format 5 gains a column.
