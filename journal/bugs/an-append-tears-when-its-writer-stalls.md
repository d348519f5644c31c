# An append tore when its writer stalled

**Showed.** A `writev` that stalled for 7 s landed in pieces, with another mount's lines between.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A draft was held for the rest of a call for five seconds by the clock.

**Fix.** It is held for as long as `/proc` shows the thread asleep in a write. Otherwise part of the wait must be spent looking, so that a pause does not use it up.

**Test.** `test/bugs/files/B-an-append-tears-when-its-writer-stalls`

**Cost.** Others who close or sync that file in the same mount wait for the stalled call, as on a disk.

**What is left, or did not work.** A thread that `/proc` does not show [still gets only 250 ms](an-append-from-another-pid-namespace-tears-when-it-stalls.md).

**Tried afterwards.** Four writers in two mounts appended lines of 3 MB by `write` and `writev`, while being stopped for 400 ms at random. None of 48 tore.
