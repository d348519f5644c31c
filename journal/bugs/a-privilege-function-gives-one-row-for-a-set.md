# A privilege function gives one row for a set (open)

**Showed.** In a fork, `SELECT has_table_privilege('t', unnest(ARRAY['SELECT', 'INSERT']))` gave one row, and not two. So did the functions for columns and schemas. It is not a regression.

**Found by.** Whoever tried to break [the fix for a set of privileges](a-privilege-function-cannot-take-a-set.md).

**Cause.** With no role named, the call becomes a constant, and the set goes with its arguments (`pgcatalog/privilege.go`).

**Not fixed.** None was tried. Put the set in `FROM`.

**Test.** `test/bugs/sql/B-a-privilege-function-gives-one-row-for-a-set`, marked as open.
