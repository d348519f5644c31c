# A check's SQL function kept a fork from its catalogs

**Showed.** A check called an SQL function that named another without its schema. A fork could not alter that table, nor read `pg_attribute` once the schema had changed.

**Found by.** An independent test of SQL (a model's).

**Cause.** The table's empty copy is made under a bare search path. PostgreSQL plans a new check, and so reads the bodies that it can inline.

**Fix.** Those functions are `SECURITY DEFINER` while the check is made, and no planner inlines those. A first try did that for the whole copy. `ON CONFLICT` then missed an index on such a function, since the server had cached its expression uninlined.

**Test.** `sql/D-a-fork-cannot-read-its-catalogs-if-a-check-calls-an-sql-function-with-an-unqualified-name`.

**Cost.** Two statements for each SQL function that a check calls.
