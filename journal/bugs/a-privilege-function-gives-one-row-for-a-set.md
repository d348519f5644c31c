# A privilege function gave one row for a set

**Showed.** In a fork, `SELECT has_table_privilege('t', unnest(ARRAY['SELECT', 'INSERT']))` gave one row, and not two. So did the functions for columns and schemas. It is not a regression.

**Found by.** Whoever tried to break [the fix for a set of privileges](a-privilege-function-cannot-take-a-set.md).

**Cause.** With no role named, the call becomes a constant, and the set goes with its arguments (`pgcatalog/privilege.go`).

**Fix.** If an argument has a call, the answer is computed from all the arguments, outside any `CASE`. It is null for a null member. A set of tables' names, which failed, works too.

**Test.** `test/sql/testdata/scripts/late_paths.sql`, and the script of this name in `test/bugs/sql`.

**Cost.** None.

**Tried afterwards.** Thirteen queries with calls, aggregates, bound parameters, nulls and a missing table among the arguments answered as on main, on PostgreSQL 18, and on 15 with a row host. `pg_dump -s` still ran.
