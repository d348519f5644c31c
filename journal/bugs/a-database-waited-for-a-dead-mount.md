# A login to a real database waited for a dead local mount

**Found by** promise run 86. A local mount had been killed, and a login to its branch's real database failed after seven seconds with `XX000`, "the local mount … has not sent its changes". Nothing was lost.

**Cause.** Each of a branch's further databases is recorded as a hidden branch, and so needs a cut. The first login after a fork makes a copy, which is such a record. Every cut had the local mount send its changes and stand still,
although a database has no files. So `CREATE DATABASE` failed in the same way, and did in 0.6.1, by reading.

**Fix.** A request says whether its cut needs the files, and a batch asks the mount only if one of its requests does. A request that shared a failed batch with a fork tries again.
We did not give such cuts a queue of their own: one queue is what keeps a branch's cuts in the same order in all three stores. So a login can still wait seven seconds behind a fork that waits for the mount.
Giving the error a code of class 57 would have told drivers to retry, and left the database closed until `tine release`.

**Test.** `TestDatabasesDoNotWaitForASilentMount`.
