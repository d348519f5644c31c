# The only node refused its own disk after a database error at its start

**Showed.** One connection was ended while a restored node started. The node said, falsely, that its directory had been put back in time.

**Found by.** The tester of the SQL door's fixes.

**Cause.** The check that came with [the database as witness](nodes-put-back-by-a-moment-lose-an-object-and-say-nothing.md) was in a loop that tries again. Its second turn found the writes of the first.

**Fix.** The disk is checked only until it has passed.

**Test.** `test/bugs/core/D-only-node-refuses-its-own-disk-after-a-database-error-at-start`

**Cost.** None.
