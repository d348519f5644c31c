# A write showed on both sides of a reset

**Showed.** In a local mount, a reader saw an overwrite together with bytes that a reset then undid. After the reset the overwrite was still there.

**Found by.** A run of [the promise check](../promise-checks.md#runs-34-and-later).

**Cause.** The kernel copies a write into its cached page before it asks the mount. The mount kept the request waiting, as it does for a cut or a move, and then applied it to the new branch.

**Fix.** An overwrite of a cached file that has waited across a reset fails with `ESTALE`. Dropping it silently would tear a call that the kernel has cut into several requests. Appends are not visible until they return, and go on as before.

So does one that comes after the mount has taken the new branch, until the kernel has dropped its old pages and the mount has read all that was queued by then. The reset has not returned yet, so no later write is refused.

**Tests.** `TestAWriteThatWasSeenBeforeAResetDoesNotLandAfterIt`, `TestAWriteIntoAPageFromBeforeAResetDoesNotLandAfterIt`

**Left.** A writer can lose its CPU in the kernel, between the copy and the queueing, for all of that time. Its request then equals that of a write made after the reset, so no rule on requests
can refuse one and take the other. So does one that the kernel sends again to the heir of a killed mount process. `B-a-stalled-overwrite-shows-on-both-sides-of-a-reset-in-a-local-mount` shows the first. The ways round it were not taken then, though [a cheap form of the third](a-stalled-overwrite-showed-on-both-sides-of-a-reset.md) was later:

- Refusing each cached file's first overwrite after a reset would fail sound programs every time.
- Writes that bypass the page cache need a request for each `open`, which a local mount exists to avoid.
- The writer holds its file's lock, but FUSE cannot freeze a file system, so every cached file would have to be opened and locked in turn.
