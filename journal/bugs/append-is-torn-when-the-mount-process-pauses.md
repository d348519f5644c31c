# An append tore when the mount process paused

**Showed.** A 100 MB write landed in two pieces after a pause of 6 s.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A draft was held for the rest of a call for five seconds by the clock.

**Fix.** It is held for as long as `/proc` shows the thread asleep in a write. Otherwise part of the wait must be spent looking, so that a pause does not use it up.

**Test.** `test/bugs/files/B-append-is-torn-when-the-mount-process-pauses`

**Cost.** Others who close or sync that file in the same mount wait for the stalled call, as on a disk.

**What is left, or did not work.** A thread that `/proc` does not show still gets only 250 ms.
