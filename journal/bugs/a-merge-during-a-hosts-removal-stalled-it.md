# A merge that landed during a host's removal stalled it

**How it showed.** A merge with a new table was under way when its source's host began to leave. It landed in a sibling, and the removal never ended.

**Found by.** The tester of the core.

**Cause.** Those who need the host were found only when the removal began.

**Fix.** The verdict aborts a merge whose target would borrow from a branch that needs a departing host. Its caller learns that the source is gone.

**Test.** `test/bugs/core/C-a-merge-that-lands-during-a-hosts-removal-stalls-it`.

**Cost.** None.

**Tried afterwards.** Its case failed in three of four runs before the fix, and passed with it on a busy machine. A merge between two forks that did not need the host, begun a second after its removal, landed.
