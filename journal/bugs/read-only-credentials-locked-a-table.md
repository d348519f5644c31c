# Read-only credentials locked a table against its writers

**Showed.** A scorer's `LOCK TABLE` held up the branch's updates.

**Found by.** An independent test as a first user (a model's).

**Cause.** Only row locks asked whether the session may write.

**Fix.** Any mode but `ACCESS SHARE` fails with `25006`, in a snapshot too. So does a write that finds no row, and `FOR UPDATE` in a read-only transaction.

**Test.** `sql/D-read-only-credentials-lock-a-table-against-its-writers`, `beside_a_session.sql`.

**Cost.** None.
