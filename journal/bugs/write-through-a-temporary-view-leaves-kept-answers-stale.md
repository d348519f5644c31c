# A write through a temporary view left other sessions' reads stale

**How it showed.** Another session read the old value two seconds after the view's function had changed it.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Reading a temporary relation did not count as running code, so the door did not announce a write.

**Fix.** It counts.

**Test.** `test/bugs/sql/B-write-through-a-temporary-view-leaves-kept-answers-stale`

**Cost.** A read of any temporary relation makes the node read again what the branch has written.
