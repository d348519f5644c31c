# A fork of a local mount missed stores to a mapping

**Showed.** `TestLocalMappedWritesSurvive` failed in 8 of 40 runs on a busy machine: the fork lacked some of what had been stored.

**Found by.** Whoever fixed the mounts, by running the tests under load.

**Cause.** Before a cut, a scout calls `syncfs`, which only queues the kernel's writes. The mount went on if it had read none yet, or none for 2 ms.

**Fix.** The scout then calls `statfs`. Requests begin in order, so its answer shows that the writes have arrived.

**Test.** That test, which then passed 100 of 100 at a load of about 100. No test forces the order, since it needs the mount to hear from the scout before it reads its own queue.

**Cost.** One more request for such a cut.

**What is left.** Past 16,384 writes at once the kernel holds some back, and only the lull covers those. My first guess was that it was doing so here.
