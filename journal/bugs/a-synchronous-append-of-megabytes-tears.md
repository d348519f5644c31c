# A synchronous append of megabytes tears

**Showed.** Appends of 4 MiB with `RWF_DSYNC` lay in pieces, with another mount's lines between.

**Cause.** It came with the fix that makes `RWF_DSYNC` durable. The kernel sends such a write in pieces of about 1 MiB, does not say which is the last, and sends no `FSYNC`, so each piece is committed.

**Open.** Two ways were weighed, and neither built. Holding back a full piece loses a write whose length is a multiple of a piece. A short write loses data in programs that do not check. The old bug, an acknowledged write that was not saved, was worse, so its fix stays.

**Test.** `test/bugs/files/B-a-synchronous-append-of-megabytes-tears`, which is expected to fail.
