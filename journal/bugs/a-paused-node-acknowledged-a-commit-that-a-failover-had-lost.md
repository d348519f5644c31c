# A paused node acknowledged a commit that a failover had lost

**Showed.** A node commits a row and its marker, and is paused. The primary dies, a standby that lacks both is promoted, and the other nodes admit it, since the witness has heard of neither. The node wakes, records the marker and answers its client.

**Found by.** A second reader of the witness (a model). The test below shows it when the bug `skip-admission` is planted.

**Cause.** The check of a new primary read the witness, and did nothing to keep that reading true. The node's own check of the timeline passes until it has reconnected.

**Fix.** The witness takes testimony from one server process. A node has it admit the new one, and only then reads it for the last time. See [witness.md](../witness.md#the-fence).

**Test.** `TestANodeThatWakesAfterAFailoverAcknowledgesNoLostCommit`, `TestAWitnessHearsOnlyTheProcessThatItAdmittedLast`.

**Cost.** Two Raft writes when a server has restarted or failed over.
