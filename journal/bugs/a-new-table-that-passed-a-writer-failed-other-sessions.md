# A new table that passed a writer failed other sessions

**Found by.** An independent test (a model's) of [the fix that lets it pass](making-a-table-waited-for-writers-of-other-tables.md). No release had these.

| Showed | Cause | Fix |
|---|---|---|
| The migration's next `ALTER TABLE` deadlocked with a lone `CREATE TABLE`. | That one became a writer and then waited for the migration. | It waits first. |
| An older `REPEATABLE READ` transaction got `42P01` for an `INSERT` into the table. | It learned of a later schema only when a write was refused, and now none was. | An `INSERT` whose table is missing is tried on the committed schema (`insertAhead`). |
| The writer's `INSERT` that called `to_regclass` got `40001`. | It had to learn of the table, and had no savepoint to be run again from. | It takes one. |

**Test.** In `test/bugs/sql`: `D-a-migration-that-passed-a-writer-…`, `D-a-repeatable-read-transaction-cannot-insert-into-a-table-that-passed-…` and `D-a-writers-to-regclass-…`.

**Cost.** In a block, an `INSERT` that looks up a name takes a savepoint, and a missing table costs one more query.

**Left.** `sql/D-an-open-writers-create-table-deadlocks-with-a-migration-that-waits-for-it`. A branch has one open change of its schema at a time, so only undoing the earlier fix would end it. That would bring back a plain `CREATE TABLE` that waits for ever for its own program's other connection, which is worse.
