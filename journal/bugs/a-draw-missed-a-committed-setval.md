# A draw missed a committed setval

**Showed.** At `REPEATABLE READ`, `nextval` ignored another session's first `setval`.

**Found by.** An independent test of SQL through the door (a model's).

**Cause.** That gives the branch a position, which is a row that the snapshot hid.

**Fix.** A transaction that may write looks for the position in all that is committed.

**Test.** `beside_a_session.sql`.

**Cost.** Up to two calls of `tine_run.latest` for each draw above `READ COMMITTED`.
