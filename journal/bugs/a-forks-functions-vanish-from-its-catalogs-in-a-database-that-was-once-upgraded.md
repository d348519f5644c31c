# A fork's functions vanished from its catalogs in a database that was once upgraded

**Showed.** After `pg_upgrade`, some functions and schemas shared an OID with a table, view or type. A fork that altered or dropped such a table lost those functions from `pg_proc`, and one that replaced the functions listed them twice. A merge that dropped such a table, view or schema was a conflict, which said that a function would lose a column.

**Found by.** The tester of the other fixes for shared OIDs.

**Cause.** Two more places knew an object by its OID alone. A copy of the catalogs gave a function's rows the table as their owner, so the table's next version hid them. And the last check of a merge into main took the two for one object.

**Fix.** Both know an object by its catalog too.

**Test.** The script of this name in `test/bugs/operating`.

**Cost.** None.
