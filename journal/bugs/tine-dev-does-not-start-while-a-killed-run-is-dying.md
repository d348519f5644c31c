# `tine dev` did not start while a killed run was still dying

**Showed.** After `kill -9`, a new `tine dev` in the same directory could stop with "postgres did not start".

**Found by.** Reading.

**Cause.** The directory's lock ends with `tine dev`, and its children only then begin to die. They keep their ports and files meanwhile, and four attempts to start take under a second.

**Fix.** Each child's log is opened with a shared lock, which lasts until the last process that has it ends. A start waits for those locks, for 30 s at most. The ids in the `pid` files would not do, since they may be others' by then.

**Test.** `TestDevStartsWhileAKilledRunIsStillDying`, which fails without the fix.
