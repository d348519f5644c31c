# A view's helper missed an overload on a function's search path

**Showed.** A function with `SET search_path = public, a` read a view whose helper calls `kind(1)`. A fork ran `public.kind(bigint)`, and PostgreSQL `a.kind(int)`. Under an empty path, a view's helper also found a table that PostgreSQL does not. Both are older than the fix.

**Found by.** Whoever tried to break [the fix for a function's search path](a-helper-of-a-function-that-sets-search-path-writes-the-wrong-table.md).

**Cause.** `findsOther` in `rewrite/lookup.go` compares only the first schema that has a name, and passes over a name that the path lacks.

**Fix.** It compares all the schemas that have a function of the name. A name that the path lacks counts after `FROM`, `JOIN` or `TABLE`. Elsewhere it may be a column's, and the view would lose its row type for nothing.

**Test.** `test/sql/testdata/scripts/late_paths.sql`, and the script of this name in `test/bugs/sql`.

**Cost.** More views have a copy for a function's path. A temporary view or trigger is refused under a path that changes its function's overloads.

**Not covered.** A view's helper still finds a function that the path lacks, where PostgreSQL fails.
