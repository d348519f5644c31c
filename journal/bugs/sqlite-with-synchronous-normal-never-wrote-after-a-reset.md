# After a reset, SQLite with `synchronous = NORMAL` could never write again

**How it showed.** In a default mount, each insert failed with an I/O error until the connection was closed.

**Found by.** An independent test of the mounts (a model's).

**Cause.** The reset dropped the log's draft, which barred its descriptor until an `fsync` or `close`. SQLite makes neither after a failed write.

**Fix.** A database's descriptors are not barred, since its locks tell where a transaction ends. See [SQLite across a reset](../sqlite-across-a-reset.md).

**Tests.** `test/bugs/files/D-after-a-reset-sqlite-with-synchronous-normal-can-never-write-again`

**Cost.** None.
