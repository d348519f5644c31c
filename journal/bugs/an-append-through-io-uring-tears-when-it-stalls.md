# An append through io_uring tore when it stalled

**Showed.** One request for 3 MiB, whose last page had to be waited for, landed in two pieces with another mount's line between.

**Found by.** Whoever fixed the mounts, from a known issue that had no case.

**Cause.** `/proc` does not count the writes of io_uring's workers, so a draft was held for only 250 ms after their last piece.

**Fix.** Their state does show. A draft is held while the worker runs or is blocked, for five minutes at most. So is that of another user's thread that is blocked. If such writes follow each other for five seconds, the draft ends at a piece that does not look cut.

**Test.** `test/bugs/files/B-an-append-through-io-uring-tears-when-it-stalls`

**Cost.** A close waits while the worker is blocked, even in other work.

**What is left.** After ten seconds of such appends without a pause, all ending on a page's boundary, the draft ends anywhere.
