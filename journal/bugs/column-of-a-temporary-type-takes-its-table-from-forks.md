# A column of a temporary type takes its table from forks

**How it showed.** A permanent table on main got a column of a type in `pg_temp`. Once that type had gone, forks' reads of the table failed with `42P01`, and the audit failed on it in every round.

**Cause.** PostgreSQL removes a session's temporary objects with a cascade that fires no event trigger. It takes Tine's view and the side tables' columns too, and the audit cannot make a view of a type that is gone.

**Fix.** None yet, and none was tried.

**Test.** `test/bugs/main/D-column-of-a-temporary-type-takes-its-table-from-forks`

**Cost.** It is open.
