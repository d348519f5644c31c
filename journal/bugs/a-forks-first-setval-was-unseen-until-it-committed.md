# A fork's first `setval` was unseen until it committed

**Showed.** One session of a fork called `setval('s', 500)` in a transaction, and another then drew 1. A rollback undid the call.

**Found by.** An independent test of SQL (a model's).

**Cause.** The first `setval` gives the branch a sequence of its own, and creating that was part of the caller's transaction. Above `READ COMMITTED` every call did so.

**Fix.** The backend asks its door by a notice, and the door commits the new position on another connection. Later calls set it in place, at any isolation level. For a while that was [undone for statements that run code](a-forks-first-setval-was-applied-twice.md).

**Test.** `sql/B-a-forks-first-setval-is-unseen-until-it-commits`, `setval_at_once.sql`.

**Cost.** That first call waits for two commits. Above `READ COMMITTED`, a `RESTART` that follows it in the same transaction fails with `40001`, since the snapshot lacks the position. A repeat succeeds.
