# One slow call failed every branch's file writes

**Showed.** While one client trickled a call of 64 MiB, every other write was told "busy", and then failed.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A call takes its room when it is announced, and kept it for as long as bytes came.

**Fix.** When a call is refused for want of room, every connection whose call has been arriving for over two seconds is dropped.

**Test.** `test/bugs/guards/C-one-slow-call-on-the-file-door-fails-every-branchs-writes`.

**Cost.** A client on a slow link can lose its connection while the node is full.

**Not done, or wrong at first.** A client that reconnects at once can still slow the others. There is no share for each caller before its credentials have arrived.
