# A host refused a draw just after main dropped the sequence

**Showed.** `nextval` in a fork said that main had no more of the sequence. An existing case failed so, now and then.

**Found by.** A run of the cases under load.

**Cause.** Until the host had pulled the drop it asked main for a block, and took the refusal for exhaustion.

**Fix.** Main's answer says that the sequence is gone, and the branch goes on with a position of its own.

**Test.** `test/bugs/operating/D-a-fork-on-a-row-host-cannot-draw-just-after-main-drops-the-sequence`.

**Cost.** None.
