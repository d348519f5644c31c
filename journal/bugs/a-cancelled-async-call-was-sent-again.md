# A cancelled async call was sent again

**How it showed.** `wait_for` gave up on a write whose node was frozen. Its thread later sent it to another, over an acknowledged write.

**Found by.** An independent test of the clients (a model's).

**Cause.** The thread never heard of the cancellation.

**Fix.** Every connection looks for it before it connects, and before each piece that it sends. A fork still goes on, so that it can be discarded.

**Test.** `test/bugs/assorted/D-a-cancelled-async-write-is-sent-again-over-a-later-one`.

**Cost.** None.
