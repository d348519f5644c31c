# A mount's first renewal waited two seconds for a dead node

**How it showed.** While a node was paused or gone, a default mount's write waited 2.6 s after each takeover of the mount process. With a takeover 1 s into the fault that made 3.5 to 4.2 s, and with two 4.3 s or more.

**Found by.** The promise check, in run 60.

**Cause.** A mount that is taken over waits for its process's first renewal of leases. A renewal's door was suspected only after 2 s, since most renewals wait on purpose. A first one never does, and an heir does not know which doors are dead.

**Fix.** A first renewal's door is suspected after half a second, like any other call's.

**Test.** `TestAFirstRenewalIsNotTakenToWaitOnPurpose`. [The waits](../recovery-waits.md#a-mounts-44-and-46-s) were also measured before and after.

**Cost.** None.
