# Nodes that were put back by a moment lost an object and said nothing

**How it showed.** The only node's directory was put back to just before a put. It started, and served the old object.

**Found by.** Those who made and tested the fix for [a longer step back](nodes-put-back-in-time-show-one-fork-anothers-rows.md).

**Cause.** A node's peers notice when its disk goes back. With no peers, only the database witnessed how far the cluster had got, and it heard of that every few seconds.

**Fix.** While a cluster has one node, that records its count of durable writes in the database after each commit and before the answer. It refuses to start below that count.
The refusal is recorded too, since each start adds to the count. The writes are gone all the same: the operator brings the directory back, or accepts the loss.

**What failed.** No check at start-up alone can find it. The put leaves a blob that the node's state does not know, and so does a crash between storing a blob and committing it, after which the node must start.
Refusing a directory whose inodes have changed would pass the script, which copies it, but would miss a real snapshot of a disk.

**Still open.** Two cases remain, in both of which every copy of a write has been destroyed, so that only the silence could be mended.

- The database is silent for two seconds in that moment. Waiting for it would break the promise that files and objects go on without it.
- All the nodes of a larger cluster are put back together, against the assumption that one disk is lost at a time. The same witness would put a database commit into every write of a file or an object,
  and would have to tell this from one old disk, which must catch up and not be refused. Nothing cheaper can be exact: a snapshot may fall just before any write, so each must reach a witness before its answer.

**Tried for three nodes, and taken out.** The witness was turned on for clusters of every size. The open case passed three times of three, but only because it stops at the first refusal in any log.
Only one node refused its disk, and the other two made a quorum and served the old object. With the database frozen for 12 s, two puts waited 2 s, where the slowest had taken 69 ms.
To stop them all, each note would have to hold every node's count, and the nodes agree at each start on how many are behind. That was not built, since every cluster would pay those waits, and the object would still be lost.
Later, [notes that no write waits for](../lost-disks.md#the-database-as-a-witness) narrowed it to 60 ms.

**Test.** `test/bugs/core/A-nodes-put-back-by-a-moment-lose-an-object-and-say-nothing`; `test/bugs/core/A-three-nodes-put-back-together-lose-an-object-and-say-nothing`

**Cost.** A new table, `tine.disks`. On a cluster of one node, each write of a file or an object, each fork and each merge waits for a database commit, which those of one moment share.
While its database is silent, some of them wait two seconds.

**Tried afterwards.** The only node was stopped or killed 14 times under writes, six of them with a crash of the database. It never refused its disk, and had all 200 objects that were sampled. A directory from 0.4.0 opened.
With the database frozen for 12 s, 3 of 382 puts waited 2 s. The fix brought a new bug: a restored node that lost a connection as it started took its own note for a step back, and refused its disk. That is [fixed](only-node-refuses-its-own-disk-after-a-database-error-at-start.md).
