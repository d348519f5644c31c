# A deferred trigger misses the search path under which it fires (open)

**Showed.** A deferred trigger inserts into `log`. It was fired by `SET CONSTRAINTS` in another function with `SET search_path = a`, or by a commit after `SET LOCAL search_path`. PostgreSQL wrote `a.log`, and a fork `public.log`. It did so before the fix too.

**Found by.** Whoever tried to break [the fix for a function's search path](a-helper-of-a-function-that-sets-search-path-writes-the-wrong-table.md).

**Cause.** The trigger has copies only for the paths that were in force at the write: the session's, and that of the function that wrote.

**Not fixed.** None was tried. Give the trigger's function a `SET search_path`, or name its tables' schemas.

**Test.** `test/bugs/sql/B-a-deferred-trigger-misses-the-search-path-under-which-it-fires`, marked as open.
