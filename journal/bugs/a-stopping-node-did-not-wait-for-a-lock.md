# A node that stopped did not wait for a session behind another's lock

**Showed.** An idle session with a prepared statement was ended, because a migration had its table locked when the node was told to stop.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** Any obstacle counted as lasting.

**Fix.** A lock is waited for, like an open transaction. The statements are also described in one transaction, so that many on a locked table take one wait.

**Test.** `test/bugs/*/D-a-node-that-stops-cuts-an-idle-session-beside-a-migration-in-a-real-database`.

**Cost.** A stop may take longer, within its minute.
