# A stalled overwrite showed on both sides of a reset

**How it showed.** In a local mount, a reader saw the first page of a write that had stalled in the kernel. The branch was reset, and the write then landed.

**Found by.** [An earlier fix](a-write-showed-on-both-sides-of-a-reset.md) left it.

**Cause.** The kernel fills its pages before it sends a request. The mount refused only the overwrites that reached it during the reset.

**Fix.** A write has its file locked until it ends. From a reset on, a file refuses overwrites until a scout has had that lock. If the scout waits a second, the pages are dropped and the reset returns. The first refusal ends that too, since the writer's next call can overtake the scout.

The first plan was to lock each file that the reset changes. But the mount has not heard of this write, so its file need not be one.
The kernel does ask for `security.capability` before a file's first write through its pages, so those files are locked. The plan also had the reset wait for the writer, which a paused one would have failed.

**Test.** `test/bugs/files/B-a-stalled-overwrite-shows-on-both-sides-of-a-reset-in-a-local-mount`. It now also resets beforehand, reads while the write stalls, and writes afterwards.

**Cost.** A reset locks each file that has been written through its pages since the last. With 3,000 such files, one took 208 ms, and the next four 26 to 40, on busy cores.
The first version locked them again at every reset, at 400 to 600 ms each beside another load. The scout now refreshes a file's attributes first, after which the kernel asks anew.

**Left.** A mount that no scout can reach, such as one that an ordinary user has moved, refuses only the overwrites that arrive during the reset.
