# asyncpg cannot read a table's row type in a fork

**Showed.** `SELECT t FROM t`, `array_agg(t)` and `unnest($1::t[])` fail in asyncpg with "could not resolve query result and/or argument types".

**Found by.** The tester of clients and migrations.

**Cause.** Such a value has the type of the table's generated view. The fork's `pg_type` lists only the table's own.

**Fix.** For asyncpg's lookup alone, which is known by its text, `pg_type` and `pg_class` repeat a relation's rows under the numbers of its generated views. Any query that lists types would show them twice.
The rows are the copy's, since the real views of a later generation can share a schema with this one's.

The view is made on demand, after the catalogs are copied, so a copy cannot hold its OID. Mapping OIDs in the door is not enough: binary arrays and records hold them too.
A first version joined the catalogs freely, and made every lookup take 0.7 s with 600 tables.

**Fixed later.** [A row with a domain's column](asyncpg-cannot-read-a-row-with-a-domain-in-a-fork.md). Other drivers' lookups are not known.

**Test.** The script of this name in `test/bugs/sql`.

**Cost.** With 600 tables, a lookup took 0.05 s where it had taken 0.02 s (one run, on a busy machine).

**Tried afterwards.** Rows of partitions, views, materialized views, namesakes in two schemas, and tables that the fork had made, renamed or altered, also in an open transaction, were read as from PostgreSQL 18, and 15 with a row host.
