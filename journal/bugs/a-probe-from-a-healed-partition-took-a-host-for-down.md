# A probe from a healed partition took a row host for down

**How it showed.** Four seconds after a node's partition had healed, two merges there got a 503 that said that a host does not answer. The host had had no fault.

**Found by.** The promise check, in run 83.

**Cause.** A probe has 12 s, and this one had begun in the partition. TCP doubles its pause between tries, so it presumably had yet to try again. When the probe timed out, the node failed all its work on that host until the next, 0.6 s later.

**Fix.** An unanswered probe is repeated every 3 s on another connection, and any answer counts. Only the first one's failure does.

**Test.** `TestHedge`. No test repeats the partition.

**Cost.** Up to three more connections to a host that is silent for 12 s, from each node that probes it.
