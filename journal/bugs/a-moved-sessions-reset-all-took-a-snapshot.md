# A moved session's RESET ALL took a snapshot

**Showed.** After a fork, a real database's repeatable read that began with `RESET ALL` missed a row, and `SET TRANSACTION` failed.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** The door put a `CALL` in its place, to keep `currval`.

**Fix.** It does so only for the last statement of a simple query outside a transaction block. Any other `RESET ALL` loses a moved session's `currval`. `DISCARD SEQUENCES` is still a `CALL`, if it is prepared or the session has moved.

**Test.** `test/bugs/*/B-reset-all-takes-a-snapshot-*`.

**Cost.** None.
