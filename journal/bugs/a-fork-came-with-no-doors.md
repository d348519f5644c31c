# A fork came with no doors

**Found by** promise run 88, in which a client divided by the number of its branch's SQL doors. Nothing was lost.

**Cause.** A node had come back with an empty disk. It began to serve once it had the manifest, and the list of the cluster's nodes arrived 0.6 s later. A fork's doors are taken from that list.
The record does not keep replies, so this is inferred from the client's error and from the node's log of that second.

**Fix.** A node opens its doors only once it has the list. Falling back on its own address would have mended this one reply, and left the other readers of the list, such as the sums of usage, to take the cluster for empty.

**Test.** None of its own: no fault point holds back one group's snapshot. The promise check's `empty-disk:node` reaches it now and then.
