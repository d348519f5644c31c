# A helper of a function that sets search_path wrote the wrong table

**Showed.** A function had `SET search_path = tenant`. In a fork, its helper and the trigger that it fired wrote `public.log`, where main's wrote `tenant.log`.
Inside such a function a `regclass` was printed and looked up by the session's path too, so `EXECUTE format('DELETE FROM %s', target)` emptied another table.

**Found by.** The tester of clients.

**Cause.** Only the function's own body was translated under its path. Helpers, writers and the copy of the catalogs were the session's.

**Fix.** The builder carries the path under which its objects will run. If that has other schemas than the session's, the functions, writers and catalogs that the body needs are copies of their own, and so are views whose helpers would find other names.
A `DEFERRABLE` trigger has a copy for each, and chooses by the path in force when it fires. Translating the body in the other path's space was rejected: each space has its own row types, so rows could not be passed in.

**Test.** `test/sql/testdata/scripts/function_paths.sql`, the script of this name in `test/bugs/sql`, and `B-a-function-that-sets-search-path-looks-names-up-by-its-callers`.

**Cost.** More generated objects, and a copy of the catalogs for each such path that needs one. Under it, the whole row of a view that has its own copy cannot be passed to a function of the view's type.

**Not covered.** A temporary table's trigger keeps the session's path, and so does a `DEFERRABLE` one under a path that has `$user`.
A path that only moves `pg_temp` or `pg_catalog` counts as the session's, and `pg_typeof` prints by the session's.

**Tried afterwards.** A tester found that the first fix broke two things, which are mended. A view with any helper had its own copy, and so another row type. And a trigger that `SET CONSTRAINTS` deferred ran under the function's path.
Their cases are `D-a-function-that-sets-search-path-cannot-use-a-views-row` and `B-a-trigger-that-set-constraints-defers-keeps-a-functions-search-path`.
Giving every `DEFERRABLE` trigger the session's path was tried next, and failed `B-a-deferrable-trigger-that-fires-at-once-misses-a-functions-search-path`.

**Tried again.** The mends were compared with PostgreSQL for deferrable triggers and 13 views, and a row host gave the same answers as main's server. Triggers held with quoted and missing schemas, definers, savepoints, partitions and `MERGE`.
Three gaps were left, all older than the fix: [a trigger that fires under a third path](a-deferred-trigger-misses-the-search-path-under-which-it-fires.md), [a view's helper that builds its query](a-views-helper-that-builds-its-query-reads-the-wrong-table.md), and [an overload](a-views-helper-misses-an-overload-on-a-functions-search-path.md).
