# A node that comes back with an empty or old disk

## The problem

Raft assumes that a member remembers its votes and its log. Take a write that is on A and B, with C behind. If B forgets
it and A goes down, B and C are a majority without the write, and elect a leader that erases it. A replaced machine, a restored volume or
a disk that lied about `fsync` all do this. The node has to find out before it votes, with no operator's flag to tell it.

## Options

Only the last was built.

| Option | Empty disk | Old disk |
|---|---|---|
| An operator removes the member and adds it again | If they remember to | Only if they know |
| A random id on the disk | Caught | Missed: the id is restored too |
| A count of starts, kept in the replicated registry | Caught | Missed if the copy was taken during the node's last run. It also needs a quorum before anyone may vote, so a whole cluster cannot restart. |
| Peers remember how far each disk had got | Caught | Caught by any peer that heard from it since |

## The design

Each node counts the synced batches of its log store, and stamps every message with the count. A stamp is taken after the sync, so a vote or an
acknowledgement carries a count that includes it. Every node keeps the highest count that it has heard from each other. A node that
starts below that mark has lost writes. This costs 40 bytes a message and no sync of its own.

A starting node stays out of Raft until all the others have vouched for it or, after two seconds, a majority. If one says that it is
outdated, it asks the registry to retire its id, and comes back as a learner under a new one. It keeps its data, which is still a prefix of the history.
An empty disk has a new random id from the start. A cluster is founded only when every founder says that it is in none, so an empty
founder cannot found a second.

Raft ids are never used twice: each is the node's id and the number of the change that added the copy.

## The database as a witness

Peers alone cannot catch everything. The majority rule lets a cluster restart when a machine is gone for good, and so lets in an old disk whose witnesses are all down.
Two such scenes were played on 0.5.0's design, and each served an object's old value, and said nothing:

- C is stopped, replaced and removed. A starts from a disk of before that, and C starts unaware, while the others are down. By their registries they are two of three. A cluster of any size then has a second, live copy of itself.
- All the disks are put back together, by less than a round of reclaim.

No rule among the nodes can tell the first from a restart after the loss of B, since A and C hold the same bytes in both. So each node also tells the database its count, and asks it before it first votes.

| Way | Unwitnessed | Price |
|---|---|---|
| A note before each acknowledgement | Nothing, while the database answers | A second commit in each write. With the database frozen, puts waited 2 s. Only a cluster of one node pays it. |
| A check once the stores are open, as that one node makes | | Too late. The node has voted by then: in a trial one refused its disk, and the other two served. |
| Each note holds every peer's count | As below | It needs each count's start too, to tell a node's own new writes from lost ones. Not built. |
| **Each node notes its own count after its own syncs, in the background, and asks before it votes** | 20 ms for each node, and the note's way | 50 small commits a second for the whole cluster at most, none of which syncs |

Every commit is on a majority of disks, so a majority finds itself behind, and the rest have no quorum. A node that is behind rejoins as after a peer's objection, and says why it waits if nobody can let it in.
If the database is silent at a start, the word of *all* the other nodes will do, provided that one is running. So one node that has lost only the database still votes.
With the database and a node both down, a second node that restarts now waits for one of them. It could not have opened its doors anyway.

A second reader looked for a healthy cluster that this refuses for good, and found none. Only a count above the disk's own refuses, and a count is noted only once it is durable.

| After | Why it starts |
|---|---|
| A power cut | The disk has every count that was noted. Killed together six times during writes, three nodes came back each time. The rest of this table is from reading. |
| A failover or restore of the database | That can only forget notes. |
| A replaced node, or a restore from Tine's backup | An empty directory draws a new id, which has no note. |
| A wrong password, or a missing right | It counts as silence, and marks nothing. |

The reader found a fault the other way. A node forgot the database's objection, so if its next question went unanswered while a peer was running, it voted. It now remembers: `TestSilenceDoesNotUndoAnObjection`.

## What it does not catch

The window of these notes has since been [closed, bar a second fault](witnessing-every-write.md#left). Nor are machines caught that are all restored with their memory, since none starts.

Rejoining needs the other two voters, because the lost copy cannot help to remove itself. So a second loss before the first is rebuilt stops the
group. That is correct: one of its writes may have been on those two disks alone.

## Tests

`TestForgetfulDiskCannotVoteAwayAWrite` plays the scene above with an old and an empty disk, and requires B and C to answer nothing until A
returns. `TestEmptyFounderDoesNotFoundAgain` and `TestLostCopiesAreRebuilt` cover the rest. The database stand-in reuses the mechanism
to notice that its own directory is old: see [database-failover.md](database-failover.md).

The marks were at first synced five times a second whenever they had moved, which is always. With 100 nodes on one disk that is up to 500 syncs a second for
nothing. They now wait for the next write's sync.
