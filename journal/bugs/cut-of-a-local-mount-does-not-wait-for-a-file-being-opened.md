# A cut of a local mount did not wait for a file that was being opened

**Showed.** `TestLocalCutsAreOneInstant` failed once at a load of 200: a snapshot held a file that `>` had just emptied. It may be the failure of `test/files` that was seen once at 0.4.0.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** By reading: a cut waits for such a file while `/proc` shows it open. The kernel empties a file before it gives the thread its descriptor, so a thread that was slow to run again seemed to have closed it.

**Fix.** A file that is still empty is awaited for half a second from when it was made or emptied, unless its thread has ended.

**Test.** `TestAFileIsAwaitedBeforeItsOpenHasReturned`.

**Cost.** A cut that closely follows the making of an empty file, by a program that is still running, waits up to half a second.

**Not done, or wrong at first.** The failure itself was not brought about again. A writer that gets no CPU for over half a second can still be cut with its file empty, as the manual says.

**Tried afterwards.** Forty forks beside a loop that rewrote one file all had it whole. Beside a shell that kept making empty files, a fork took 0.58 s, against 0.07 s at rest.
