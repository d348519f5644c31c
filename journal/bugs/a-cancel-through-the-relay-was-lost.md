# A cancel through the relay was lost once a node had come back

**How it showed.** A client had connected while its first node was paused. A `DELETE` that it cancelled nine times ran and committed.

**Found by.** The tester of the clients and connectors.

**Cause.** A cancel request is a new connection, which went to the first door that answered.

**Fix.** The relay passes it to each door at which it has a client.

**Test.** `test/bugs/core/D-a-cancel-through-the-relay-is-lost-once-a-node-has-come-back`. As first written, it could not connect in 2 of 12 runs with the fix and none of 11 without. That is not traced: nodes turn clients away while they hear no quorum, which may be why. It repeats that first connection.

**Cost.** None.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. The failure to connect did not recur in 126 connections during 18 pauses of a node, 11 of them in new clusters, and no other door was seen to turn a client away. It is still not traced.
