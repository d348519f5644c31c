# A cancelled landing landed later

**How it showed.** A task that awaited `AsyncQueue.land` was cancelled during its check. The winner landed all the same, with nobody told.

**Found by.** The tester of the clients and connectors.

**Cause.** The landing runs on a thread, and its check in a task of its own. Neither heard of the cancellation.

**Fix.** It cancels the check, and the thread looks for it just before the merge.

**Test.** `test/bugs/assorted/D-cancelled-async-landing-lands-later`

**Cost.** None.

**Tried afterwards.** Eight of 16 landings in one queue were cancelled at random times, two of them after their checks had passed. Only the other eight landed. Twelve programs that ended straight after a cancellation all exited. No trial was left.
