# A statement could skip its check of the schema

**Showed.** After a `TRUNCATE` of a large table, `NOT EXISTS` on a new connection still saw its rows. A read whose plan never came to a table ignored its lock.

**Found by.** An independent test of SQL through the door (a model's). The second was a known issue.

**Cause.** The check and the locks were conditions of the query, and a plan need not come to a condition.

**Fix.** The door runs `tine_run.enter` [ahead of the statement](../locks-and-schema-changes.md), unless that is a short read or a direct write that surely begins with its gate. A PL/pgSQL query with no `LIMIT` takes its locks in an `OFFSET`.

**Test.** `sql/B-exists-on-a-large-table-sees-rows-that-the-fork-has-truncated`, `sql/B-a-read-that-never-comes-to-its-table-may-ignore-its-lock`, `TestInterleavedSessions`.

**Cost.** One more prepared statement in the same trip, and a savepoint round more reads in a block. Neither was measured.
