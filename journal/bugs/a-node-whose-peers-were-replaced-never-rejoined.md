# A node whose peers were replaced never rejoined

**How it showed.** One node was down while the other two were replaced. Started with the new ones as its peers, it waited for the old ones for ever.

**Found by.** The tester of the operator's tools.

**Cause.** A node asks only those in its own copy of the registry to vouch for its disk.

**Fix.** If too few answer, it asks its configured peers for their registry, and wants a majority of the latest (`consensus/admission.go`). Counting the configured peers themselves would have let a list in a file change what a majority is.

**Test.** `test/bugs/operating/C-a-node-that-is-down-while-its-peers-are-replaced-never-rejoins`, and with an old disk `TestOldDiskRejoinsReplacedPeersAndLosesNothing`

**Cost.** A starting node's greetings carry the names of all nodes.
