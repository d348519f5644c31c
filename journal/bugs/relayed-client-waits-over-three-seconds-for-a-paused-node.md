# A relayed client waits over three seconds for a paused node

**Showed.** Twelve waits were 2.6 to 3.1 s, where 3 s is promised.

**Cause.** The relay's grace of two seconds, its pause between probes and two head starts add up to that.

**Open.** No fix has been built. A grace of one second once cut off the clients of nodes that were only slow, so it needs a check under load.

**Test.** `test/bugs/core/D-relayed-client-waits-over-three-seconds-for-a-paused-node`, which is expected to fail.
