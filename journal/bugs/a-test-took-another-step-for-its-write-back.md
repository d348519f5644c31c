# A test took another step for its write-back

**Showed.** `TestAttachWorkDetach` killed its node at `attach.written`, and found the real file not yet written.

**Found by.** CI, once. It was not reproduced, even with steps that wait for no write, so the cause is from reading.

**Cause.** The test's. That fault point followed every step: also the audit's, which only looks, every five seconds, and one that had left a slow write behind.

**Fix.** The point follows only steps that change paths, and the test waits for the real file before it kills the node.

**Test.** `TestAttachWorkDetach`.
