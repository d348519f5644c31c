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

## What it does not catch

The majority rule lets a cluster restart when a machine is gone for good. Its price is three faults together: C is down throughout, B's
disk is copied and later restored, and A, the only witness, is down when B and C start. Waiting for everyone would close that, and would turn the loss of one machine during a
power cut into an outage. A virtual machine restored with its memory is not caught either, since it does not start.

Rejoining needs the other two voters, because the lost copy cannot help to remove itself. So a second loss before the first is rebuilt stops the
group. That is correct: one of its writes may have been on those two disks alone.

## Tests

`TestForgetfulDiskCannotVoteAwayAWrite` plays the scene above with an old and an empty disk, and requires B and C to answer nothing until A
returns. `TestEmptyFounderDoesNotFoundAgain` and `TestLostCopiesAreRebuilt` cover the rest. The database stand-in reuses the mechanism
to notice that its own directory is old: see [database-failover.md](database-failover.md).

The marks were at first synced five times a second whenever they had moved, which is always. With 100 nodes on one disk that is up to 500 syncs a second for
nothing. They now wait for the next write's sync.
