# A fork with its mirror failed while its parent's host was down

**How it showed.** A fork on one row host had been written, so that host had a mirror of its parent. With the parent's host down, every node but the one that had served the fork refused to connect to it.

**Found by.** The tester of the core.

**Cause.** A node knew of a mirror only from its own memory. Otherwise it began a copy, which needs the parent's host before it looks at what is there.

**Fix.** If a copy fails for want of a server, the node asks the fork's host alone whether its mirror covers the cut.

**Test.** `test/bugs/core/D-a-fork-with-its-mirror-fails-while-its-parents-host-is-down`.

**Cost.** One more statement after a failed copy.

**Tried afterwards.** With the parent's host killed, a tester read the fork through a node that had not served it, drew from main's sequence and the parent's, and exported and forked it. That held. A later fork that the mirror did not cover was refused, and was right once the host was back. But after that refusal, a node that had not served the first fork refused it too, since it kept asking for the later cut.
