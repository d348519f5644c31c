# A lease outlasted its machine's sleep

**Showed.** By reading, and as the manual admitted: a machine whose monotonic clock stopped could serve stale reads on waking, for what was left of a term.

**Cause.** A mount's lease and the stand-in primary's were measured by the monotonic clock alone. A node's already used the wall clock too.

**Fix.** All three end by whichever clock says so first (`base/expiry`).

**Test.** `TestATermEndsWhileItsMachineSleeps`.

**Cost.** A wall clock that jumps ahead ends a lease early, which costs a renewal.

**Not done, or wrong at first.** Two cases remain, and no test can bring them about without suspending a machine. The kernel keeps a mount's names and attributes by its own clock, which stops too, until the mount process next runs and drops them. And if a machine is frozen with every clock, nothing on it can know: the only cure is to have no leases.
