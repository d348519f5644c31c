# A session that could not follow its branch called it discarded

**Showed.** A branch had just moved to another row host, while one node and a primary were cut off. An idle session of it was ended with `TN002`, "branch discarded".

**Found by.** A run of [the promise check](../promise-checks.md#runs-34-and-later).

**Cause.** By reading: its statement met the old branch's fence, and the door took any failure to find the successor for there being none.

**Fix.** The session ends with that failure, which is `57P03` or `08006` after a fault.

**Test.** `TestAFenceMeansADiscardOnlyIfThereIsNoSuccessor`. The fault was not replayed.
