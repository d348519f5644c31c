# A host's fork could not draw from a sequence that main had just dropped

**How it showed.** `B-fork-on-a-row-host-repeats-numbers-of-a-sequence-that-a-merge-brought` failed now and then under load, with "main has no more of this sequence".

**Found by.** That case, in a run of other fixes.

**Cause.** The host had not yet pulled the drop, so it asked main for keys, and took the refusal for an exhausted sequence. A fork that had made the sequence never looked whether main had dropped it.

**Fix.** Main's refusal says which it is, and the fork then goes on alone, as it does once the host knows. Catching the refusal was tried first, but would also have let a fork go on alone when the sequence was really used up.

**Test.** `test/bugs/migrations/D-a-hosts-fork-cannot-draw-from-a-sequence-that-main-has-just-dropped` and `test/bugs/operating/D-a-fork-on-a-row-host-cannot-draw-just-after-main-drops-the-sequence`.

**Cost.** One more look-up for each draw from a fork's own sequence that no column uses.
