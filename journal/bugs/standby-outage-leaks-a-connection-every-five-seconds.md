# A standby's outage leaked a connection every five seconds

**Showed.** While commits waited for a standby, Tine added a waiting backend every five seconds.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The first fence waited for the standby, holding a row. Each later try waited for that row, was given up, and may not be cancelled.

**Fix.** A fence waits two seconds for a lock, and then fails by itself.

**Test.** `test/bugs/core/C-standby-outage-leaks-a-connection-every-five-seconds`.

**Cost.** None.

**Not done, or wrong at first.** Waiting for the first fence for as long as it takes was rejected: a connection to a server that has vanished would hold up every decision.
