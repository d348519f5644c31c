# Some modes could not be set after LOCK TABLE

**How it showed.** In a fork, `SET TRANSACTION` failed with `25001` after `LOCK TABLE` if it said `DEFERRABLE`, or if the transaction had begun as `SERIALIZABLE`.

**Found by.** An independent test (a model's) of [the fix for the level](a-lock-before-the-first-query-fixed-the-level-and-moved-the-clock.md).

**Cause.** The door began again with only the level, and then ran the statement. And it took its own savepoint for the client's.

**Fix.** The statement itself goes first in the new transaction, which is lowered afresh if it is still serializable (`level.go`).

**Test.** `lock_then_modes.sql`

**Cost.** None.
