# asyncpg cannot read a table's row type in a fork

**Showed.** `SELECT t FROM t`, `array_agg(t)` and `unnest($1::t[])` fail in asyncpg with "could not resolve query result and/or argument types".

**Found by.** The tester of clients and migrations.

**Cause.** By reading, such a value has the type of the table's generated view. The fork's `pg_type` lists only the table's own.

**Open.** No fix was tried. The view is made on demand, for each search path, after the catalogs are copied, so a copy cannot hold its OID.
Mapping OIDs in the door is not enough either: binary arrays and records hold them too, and the door does not decode rows.

**Test.** The script of this name in `test/bugs/sql`.
