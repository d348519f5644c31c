# An heir kept the doubts that it inherited

**How it showed.** The mount process died twice during one write. Later a mapping stored the same bytes there again. `msync`, `fsync` and `close` succeeded, and 815,104 of 819,200 bytes were gone.
It also made `TestKilledMountsMatchADirectory` stall on a busy machine.

**Found by.** An independent test (a model's).

**Cause.** A doubt names bytes that a page may hold without any store. It was journalled, but only a closure ended it, and that died with the process. So the heir left those bytes out of every later store.
Each resent write doubted its pages again, and the journal grew until a takeover took longer than the time between kills.

**Fix.** An heir drops the pages of a file with doubts, and then ends those. A doubt replaces its equal.

**Cost.** One more dropping of such a file's pages at a takeover.

**Test.** `A-a-store-to-a-mapping-is-lost-once-a-write-has-met-two-deaths-of-the-mount-process`.
