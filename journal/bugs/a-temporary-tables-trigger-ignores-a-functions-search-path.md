# A temporary table's trigger ignores a function's search path (open)

**Showed.** A function with `SET search_path = tenant, public` wrote a temporary table. In a fork its trigger wrote `public.log`, where main's wrote `tenant.log`. A permanent table's trigger was right.

**Found by.** Whoever fixed the branches' SQL, by reading. The tester of the known issues made it happen.

**Cause.** The trigger's function is translated under the session's path. Only permanent tables have [writers for each path](a-helper-of-a-function-that-sets-search-path-writes-the-wrong-table.md).

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/sql`, marked as open.
