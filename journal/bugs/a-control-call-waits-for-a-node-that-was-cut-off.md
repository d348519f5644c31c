# A control call waited for a node that had been cut off

**Showed.** A fork took 3.1 s, and another 3.9 s. Each was sent to a node that was cut off, within half a second of its coming back.

**Found by.** Whoever fixed the recovery times, in runs of the promise check.

**Cause.** Not proved. Both ended as leadership went back to that node. That fits a proposal which was lost on its way to the leader, and is waited for until five seconds pass or the leader changes.
The client does not leave, since the node passes its health check by then.

**Fix.** A node that no quorum has answered for four seconds refuses calls about branches, as it already did new clients of its other doors. After a shorter cut the wait is still possible.
Waiting less for a proposal was not tried: it would fail writes whenever a leader is slow.

**Test.** `TestANodeWithoutAQuorumTurnsClientsAway` shows the refusal.

**Cost.** For up to half a second after a quorum returns, such calls are still refused, and clients repeat them.
