# A reset of many SQLite databases left their fences up

**How it showed.** After a reset of 100 open databases in a local mount, new connections to 36 could not commit until the old ones closed.

**Found by.** An independent test (a model's).

**Cause.** A scout watches each replaced database, and the process refused its 65th errand. That passed for a scout that had failed.

**Fix.** Watches take no thread, and do not count toward the bound. An errand that is followed, as at a straddled overwrite, waits for room.

**Cost.** A descriptor and a goroutine in the scout for each database, until that is quiet.

**Test.** `D-after-a-reset-of-many-sqlite-databases-an-idle-connection-keeps-writers-out`.
