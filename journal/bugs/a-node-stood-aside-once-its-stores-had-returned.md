# A node stood aside once its stores had returned

**How it showed.** Two of three machines were paused, with their blob servers. About two seconds after they woke, the third node stood aside for 0.2 s. Two control calls got a 503, and a login was cut off.

**Found by.** The promise check, in run 47.

**Cause.** A node stands aside once it has been worse off than another for 1.5 s, but it probed a lost store only every 2 s. The nodes that woke lacked nothing, and this one went by its last probe. The code is as in 0.6.0.

**Fix.** A lost store is probed every 250 ms.

**Test.** `TestANodeSeesAStoreReturnBeforeItWouldStandAside`

**What is left.** A probe whose packets were dropped still waits out its 3 s. So a node can stand aside for a moment after a partition has healed.

**Cost.** Up to four small reads a second from each node, of a store that is down.
