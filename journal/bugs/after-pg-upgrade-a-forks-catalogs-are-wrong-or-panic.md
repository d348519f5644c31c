# After `pg_upgrade` a fork's catalogs were wrong, or panicked

**Showed.** Main had extensions. After `pg_upgrade`, a fork that had made a table listed Tine's tables beside its own. With a larger schema each query of its catalogs failed with an index out of range.

**Found by.** The tester of the operator's tools.

**Cause.** Extensions' functions now had the OIDs of relations. Main's rows for those functions were read from every catalog by OID alone. The panic came where the fork had no row of such a catalog, and so no list of its columns.

**Fix.** Each catalog, and each fact, is read only for the objects of its own kind. A catalog with no rows takes its columns from main's.

**Test.** The script of this name in `test/bugs/operating`. It shows the wrong rows. The panic was traced by reading, and has no test.

**Cost.** None.

**Tried afterwards.** A fork that changed a table or function with a shared OID still had wrong catalogs, which [is mended](a-forks-functions-vanish-from-its-catalogs-in-a-database-that-was-once-upgraded.md).
