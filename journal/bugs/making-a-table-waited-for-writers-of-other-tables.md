# Making a table waited for writers of other tables

**How it showed.** In a fork, `CREATE TABLE` waited for every open transaction that had written. A program with one such on another connection waited for itself.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** A writer's later statements and its commit cannot all be run again, so nothing was allowed to change the schema under it.

**Fix.** A change that only adds relations and types passes writers that stay for over half a second, and notes which generations it leaves valid. A writer's gates accept those. Its next statement that can be repeated, or that could tell, learns of the new one.
Short writers are still waited for, since a migration that holds their lock from the start cannot deadlock over it later.

Doing so for any change, table by table, was judged by reading: a writer's `INSERT` into the changed table would fail with `40001`, where it now waits. So `sql/D-altering-a-table-waits-for-writers-of-other-tables` is open.

**Test.** `sql/D-a-schema-change-waits-for-writers-of-other-tables`, `additions_beside_writers.sql`

**Cost.** One short query for each change. In a block, a query of both a catalog and a table takes a savepoint.
