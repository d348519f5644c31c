# A removal stalled if another node had just stopped

**How it showed.** `tine cluster remove` never ended, in six of seven runs that stopped one node, added a second and removed a third within two seconds.

**Found by.** The tester of the operator's tools.

**Cause.** The plan gave the leaving node's vote to the stopped one, which still counted as up. A voter goes only once its successor votes.

**Fix.** A node that is being removed waits only for successors that are up (`consensus/reconcile.go`). The group is left with two voters, as it is when the plan knows of the stop. A drain still waits.
A second reader found that this also left two voters while another node was spare, and two do not survive the loss of a disk. So with a spare node the removal waits until the successor counts as dead, and the spare takes its place.

**Test.** `test/bugs/operating/C-a-removal-stalls-if-another-node-has-just-stopped`, `TestRemovalLeavesThreeVotersWhileANodeIsSpare`

**Cost.** With a spare node, the removal takes a minute more.
