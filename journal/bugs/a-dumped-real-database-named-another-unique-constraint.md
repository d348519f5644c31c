# A dumped real database named another unique constraint

**Showed.** A row that broke two constraints was refused in the name of one in the parent, and of the other in its fork.

**Found by.** An independent test (a model's).

**Cause.** PostgreSQL asks a table's indexes in the order of their OIDs, and `pg_dump` makes them in the order of their names.

**Fix.** The load makes them in the source's order, and the copy is refused if that still differs. `REINDEX CONCURRENTLY` would also give new OIDs, but builds each twice and cannot take an exclusion constraint.

**Test.** `TestAShippedDatabaseNamesTheSameConstraint` and `test/bugs/sql/B-a-dumped-real-database-names-another-unique-constraint`.

**Cost.** Two more reads of the catalogs at each end.
