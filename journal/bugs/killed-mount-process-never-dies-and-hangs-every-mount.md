# A killed mount process never died, and hung every mount

**Showed.** Killed while a store was stalled, it stayed for ever with its devices open.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** One of its threads waited in the kernel for a page whose READ only that process could answer.

**Fix.** A notice that may wait for a page or a directory's lock first waits in the process for the requests that hold it.

**Test.** `test/bugs/files/C-killed-mount-process-never-dies-and-hangs-every-mount`

**Cost.** A map update for most requests.

**What is left, or did not work.** A request that arrives while the notice is in the kernel, and is unanswered at the kill, [could still do it](a-mount-process-killed-while-it-drops-pages-never-dies.md).
