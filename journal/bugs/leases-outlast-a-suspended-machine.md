# A lease outlasted its machine's sleep

**Showed.** By reading, and as the manual admitted: a machine whose monotonic clock stopped could serve stale reads on waking, for what was left of a term.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A mount's lease and the stand-in primary's were measured by the monotonic clock alone. A node's already used the wall clock too.

**Fix.** All three end by whichever clock says so first (`base/expiry`).

**Test.** `TestATermEndsWhileItsMachineSleeps`.

**Cost.** A wall clock that jumps ahead ends a lease early, which costs a renewal.

**Not done, or wrong at first.** Two cases remain, and no test can bring them about without suspending a machine. The kernel keeps a mount's names and attributes by its own clock, which stops too, until the mount process next runs and drops them. And if a machine is frozen with every clock, nothing on it can know: the only cure is to have no leases.

**Why no test shows them.** Both need the kernel's own tick to stop. A stopped process or a frozen control group leaves it running, and is tested. A time namespace only shifts the clocks, and not that tick. Stopping it takes a suspended or paused machine, with the cluster on another.

**Why they stay.** A machine whose clocks were all stopped is in the very state that it had before, so it gives the answer that it would have given then. Only asking a quorum for every read is right in both cases. After a suspension, a program can run before the mount process does, so no notice is sure to come in time. Only giving the kernel no timeouts is right, which makes each step of each path a request. Neither was built.
