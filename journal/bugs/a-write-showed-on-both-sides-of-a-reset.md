# A write showed on both sides of a reset

**Showed.** In a local mount, a reader saw an overwrite together with bytes that a reset then undid. After the reset the overwrite was still there.

**Found by.** A run of [the promise check](../promise-checks.md#runs-34-and-later).

**Cause.** The kernel copies a write into its cached page before it asks the mount. The mount kept the request waiting, as it does for a cut or a move, and then applied it to the new branch.

**Fix.** An overwrite of a cached file that has waited across a reset fails with `ESTALE`. Dropping it silently would tear a call that the kernel has cut into several requests. Appends are not visible until they return, and go on as before.

**Test.** `TestAWriteThatWasSeenBeforeAResetDoesNotLandAfterIt`

**Left.** A request that is still on its way to the mount at the instant of the reset looks like a later one, and lands, though a reader may have seen its bytes. Nothing in it says when the page was changed. This has no case.
