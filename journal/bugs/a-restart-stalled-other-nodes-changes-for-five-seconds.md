# A restart stalled other nodes' changes for five seconds

**Showed.** After `SIGTERM` to a node, control calls took 5.0 to 5.4 s, against a promise of 3.

**Found by.** A run of [the promise check](../promise-checks.md#runs-34-and-later).

**Cause.** The node handed its groups over, but its beacons still called it fit, so their new leader tried to hand them back. It ignores that, and each try lasts 0.7 s.
Meanwhile Raft drops the proposals that followers forward. Their senders give up early only if the leader changes, and otherwise after 5 s.

**Fix.** A node that steps down says that it stands aside. And a leader keeps forwarded proposals during any hand-over, since one also fails if its heir dies.

**Test.** `TestANodeThatStepsDownStandsAside`, and `TestAHandOverThatFailsDropsNoProposal`, which failed after 5.2 s.

**Wrong guess.** That replication to one follower had stalled. But each call ended five seconds after its own start, and not all at once.
