# A migration that had passed a writer deadlocked with it

**Showed.** In a fork, a migration made a table beside an open writer, and then waited for it to make a function. The writer made a table too, and one got `40P01`. In 0.6.0 the migration waited from its start.

**Found by.** An independent test (a model's) of [the fix that lets a new table pass](making-a-table-waited-for-writers-of-other-tables.md).

**Cause.** One transaction at a time can change a branch's schema. The migration had that turn, and a function did not count as an addition.

**Fix.** It does, if no object, built-in function or type has its name. No earlier translation can then mean it.

**Test.** `sql/D-an-open-writers-create-table-deadlocks-with-a-migration-that-waits-for-it`, `additions_beside_writers.sql`

**Cost.** None.

**Left.** The same, if the second step alters an earlier table: `sql/D-an-open-writers-create-table-deadlocks-with-a-migration-that-goes-on-to-alter`, which 0.6.0 passes too.
At the first step nothing tells that history from one in which the writer's program is waiting for the migration, and waiting there hangs for good. So it ends only once a change waits just for its own tables' writers.
