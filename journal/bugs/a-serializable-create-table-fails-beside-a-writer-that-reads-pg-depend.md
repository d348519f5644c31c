# A serializable CREATE TABLE fails beside a writer that reads pg_depend (open)

**Showed.** A `SERIALIZABLE` transaction on main read a table and made another. It failed with `40001` if a second one had meanwhile written the first table, and had read `pg_depend` or made a temporary table. In a plain database both commit.

**Found by.** The tester of [sharing a connection](sharing-a-connection-fails-a-serializable-migration.md), who saw it with a plain writer, but only after a restart. In a fresh cluster a plain writer does no harm.

**Cause.** PostgreSQL takes no predicate locks on its catalogs, but does on `information_schema.tine_concealed`, which inherits from `pg_depend`. Each new table adds rows to that. A temporary table's maker locks its index, and three of Tine's own tables.

**Not fixed.** None was tried. Repeat the transaction, or migrate at `READ COMMITTED`.

**Test.** `test/bugs/main/D-a-serializable-create-table-fails-beside-a-writer-that-reads-pg-depend`, marked as open.
