# The first node of a grown cluster never rejoined with an empty disk

**How it showed.** It founded a second cluster, and then exited at every start, advising `tine abandon`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Its `peers` named only itself, so it founded at once, before it could hear the others.

**Fix.** Such a node first asks the database. If that has a cluster, it founds none, and waits to be greeted. After six seconds of silence it exits with the old advice, and can join at its next start.

**Test.** `test/bugs/core/D-first-node-of-a-grown-cluster-never-rejoins-with-an-empty-disk`

**Cost.** A second cluster of one node is refused six seconds later. If the database does not answer within two seconds just then, the node still founds a cluster, and its directory must be emptied again.
