# Dropping a schema waited for as long as migrations rolled back

**Showed.** Two sessions of main each altered a table and rolled back, so that one transaction was always open. An unrelated `DROP SCHEMA` waited until they stopped.

**Found by.** Whoever fixed [the same for migrations that commit](dropping-a-schema-waits-for-as-long-as-other-migrations-overlap.md), by reading.

**Cause.** The rehearsal needs all of its first rows of `pg_depend` free at once. A rollback leaves the same rows for the next migration to hold.

**Fix.** Before it waits for a row, a `DROP` is rehearsed without the busy ones, with a `lock_timeout` of 100 ms. If it needs one, it meets that row's holder and fails, and then waits as before, with none.

**Not covered.** An `ALTER` of a type still waits, and can starve so. It follows no dependency, so its rehearsal would pass although an open migration is replacing side tables of that type.

**Test.** The script of this name in `test/bugs/main`.

**Cost.** Beside an open migration, the user's event triggers can fire more than twice for a `DROP`. All but the last are rolled back.

**Tried afterwards.** Drops of schemas, types and functions beside related and unrelated open migrations that commit or roll back, also under `REPEATABLE READ` and with an event trigger. They waited only for related ones, left `lock_timeout` alone, and earlier forks read as before.
