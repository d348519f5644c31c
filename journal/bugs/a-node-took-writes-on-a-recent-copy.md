# A node took writes on a recent copy of a store

**Showed.** A node was restarted on a copy of the tree or bucket that was seconds old. What it acknowledged could not be read through the other nodes, nor once the real store was back.

**Found by.** Whoever made the first fix of this kind (a model), by reading.

**Cause.** The pulse changed only every ten minutes, and a new cluster had none for as long.

**Fix.** A node writes only once it has found a pulse that is newer than its arrival, which another node makes if one can. There is also a beat after writes, and when a node stops. See [the options](../after-a-restore.md#when-the-pulse-beats).

**Test.** `test/bugs/operating/A-a-node-that-is-given-a-recent-copy-of-the-tree-takes-writes-and-loses-them`, `test/bugs/operating/A-one-node-of-three-writes-to-a-recent-copy-of-the-bucket`.

**Cost.** Two `stat`s of the root for each blob in a tree. A put, a delete and a commit every two seconds while a store is written. A node without a quorum takes two seconds longer to stop.
