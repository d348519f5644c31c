# A lock before the first query fixed the level and moved the clock

**How it showed.** In a fork, `SET TRANSACTION ISOLATION LEVEL` failed with `25001` after `LOCK TABLE`. Above `READ COMMITTED`, a later `'now'` or a temporary table's default failed with `40001`, though the session was alone.

**Found by.** Independent tests (models') of the fix by which `LOCK TABLE` takes no snapshot.

**Cause.** The lock is a function's call, which takes the server's snapshot. The door replaced that by beginning again, even where it had missed nothing, and never before a `SET`.

**Fix.** The door asks on another connection whether the snapshot has all the branch's writes, and if so keeps it. For a new level it begins again, at that level (`prologue.go`, `level.go`). `'now'` can still get `40001` after a wait, another session's write, a change of level, or once in a session if the branch has over 10,000 versions.

**Test.** `lock_then_level.sql`, `sql/D-the-isolation-level-cannot-be-set-after-lock-table`, `sql/D-a-transaction-that-begins-with-lock-table-fails-over-the-clock`

**Cost.** Three short queries, and a read of up to 10,000 versions, after each such lock.
