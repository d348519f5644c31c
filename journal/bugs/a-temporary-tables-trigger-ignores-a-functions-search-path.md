# A temporary table's trigger ignores a function's search path

**Showed.** A function with `SET search_path = tenant, public` wrote a temporary table. In a fork its trigger wrote `public.log`, where main's wrote `tenant.log`. A permanent table's trigger was right.

**Found by.** Whoever fixed the branches' SQL, by reading. The tester of the known issues made it happen.

**Cause.** The trigger's function is translated under the session's path. Only permanent tables have [writers for each path](a-helper-of-a-function-that-sets-search-path-writes-the-wrong-table.md).

**Fix.** A refusal. The session notes the path and the functions with which a temporary trigger was made. A statement fails with `0A000` if it writes the table, itself or by a function that it names, under a path by which a word of those functions names something else.

**By `EXECUTE` or another trigger.** These wrote the wrong log too. Under a function's path that changes what the trigger names, the check now follows the triggers of the tables that are written, and takes any `EXECUTE` for a write of the temporary table, even one that only reads:
`test/bugs/sql/B-a-temporary-tables-trigger-misses-the-search-path-of-an-execute-or-another-trigger`.

**Not covered.** It goes by the texts. By reading, it misses a write through a view or a cascade, a path that a trigger's function sets, a function's write after the session has changed its own path, and a trigger that a function made.

**Cost.** Such a write is refused, where main runs it.

**Test.** The script of this name in `test/bugs/sql`. It asked for main's answer, and now takes the refusal too.

**Tried afterwards.** A tester looked for needless refusals in twelve sessions with a temporary trigger, and found none. They called functions that read by `EXECUTE` under an empty path, `pg_catalog` or `public`, also after the trigger was dropped, discarded or rolled back. A path with another table of the same name was not tried.

**Open case.** `test/bugs/sql/D-a-temporary-tables-trigger-is-refused-under-the-search-path-of-an-execute-or-another-trigger`.
