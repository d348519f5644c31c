# A view's helper misses an overload on a function's search path (open)

**Showed.** A function with `SET search_path = public, a` read a view whose helper calls `kind(1)`. A fork ran `public.kind(bigint)`, and PostgreSQL `a.kind(int)`. Under an empty path, a view's helper also found a table that PostgreSQL does not. Both are older than the fix.

**Found by.** Whoever tried to break [the fix for a function's search path](a-helper-of-a-function-that-sets-search-path-writes-the-wrong-table.md).

**Cause.** `findsOther` in `rewrite/lookup.go` compares only the first schema that has a name, and passes over a name that the path lacks.

**Not fixed.** None was tried. Give the schema in the helper.

**Test.** `test/bugs/sql/B-a-views-helper-misses-an-overload-on-a-functions-search-path`, marked as open.
