# A case's cleanup could end a process that had taken an old number

**Showed.** A test program died of `SIGTERM` in its second second, while cases ran beside it. A compiler had gone the same way before.

**Found by.** A full run of the tests, on a busy machine.

**Cause.** Some sixty cases stop their cluster, and their cleanup signals its number again. The machine had 32,768 numbers, which threads use up too. That this killed those two is inferred; the sender was not seen.

**Fix.** Once a case is over, its `kill` passes over what the case did not start. The first form hung every case that exits 1, since a bare `return` in a trap gives the status from before the trap.

**Test.** The script of this name in `test/bugs`.

**Cost.** None.
