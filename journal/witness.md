# Where commits are witnessed

## The problem

On a database with synchronous standbys, a node [records a later marker](lost-commits.md#commits-since-the-last-cut) before it acknowledges a commit. The record was in the manifest, which every node applies.
That was 130 entries for a rollout, against three without it, and its cost grew as the square of the cluster. The stand-in database needs no witness, so no run at scale had shown it.

## Options

| Option | Against it |
|---|---|
| The manifest's leader gathers all markers into one entry at a time | Few entries, but each node still reads each marker. |
| Any shard that the node leads | No hop to a leader. But a check must then read every shard, and any one that is down keeps every server from being checked. |
| One shard for each server | Its election stops the commits of a host whose own machine is well. |
| A register on three nodes, with no Raft | A marker only rises, so it needs no consensus. It would need its own membership, repair and backup. |
| **Two shards for each server** | Kept. Either takes a marker, the second after 200 ms, and a check reads both. |

A node has no copy of those shards, so each new connection asks them. If they do not answer within 200 ms, a server process that has passed before is let through. Any other waits.

## What it gained

[28 servers](where-the-time-goes.md), saturated, from 10 to 40 s of one run each. The nodes were restarted with only this change between the two, so the second began with colder caches. Neighbours were not controlled.

| | In the manifest | In shards |
|---|---|---|
| Commit, p50; p99 | 120; 377 ms | 79; 268 ms |
| Rollouts an hour | 219,000 | 247,000 |
| Nodes that apply a marker | 28 | 3 |

A wrong guess was that the manifest would collapse at this size. A node's commits share a round, so slow rounds only make fewer of them.

## One wait for the standby

A commit still waited for its standby, then for the round before its own, then for a marker's standby, and then for a shard. If a commit takes *C* and a record *R*, that is *C* + 1.5 (*C* + *R*).
The least is *C* + *R*: what is recorded before the standby has confirmed it would make a sound failover look like a loss.

| Option | Against it |
|---|---|
| The commit does not wait, and the marker waits for both | Others read the commit before it is safe. |
| Record a position in the log | No function gives a session's own. The standbys' positions need rights that a service withholds, and go back when one disconnects. |
| A row of proof inside each transaction | A write more for each, which a session of main may have no right to make. |
| Record the transaction's id alone | A standby that never heard of it gives that id to another transaction, which commits. |
| Markers and records as two stages, with two lanes each | Kept, but by itself it leaves 2.25 *C* + 1.25 *R*. |
| **Record the id, with a marker that has a later one** | Kept. A server with that marker never uses the id again, so `pg_xact_status` tells the truth. The marker need only follow the id, and not the commit. |

The door has the server name the transaction just before it commits, and flush that answer. So the marker waits for the standby while the commit does, and often an earlier one serves. The witness keeps the marker with the greatest id, and the commits that its snapshot does not see.

- **A transaction that has logged nothing does not wait,** although it has an id. Its record would refuse a sound standby for good. So naming a transaction also logs something.
- The first design kept the marker with the latest snapshot, as before. Of two with the same snapshot, that may be the one with the lower id.
- Procedures, real databases, Tine's own commits, and transactions of main that are not plain take the old way. `TINE_SLOW_PATHS=foresight` makes all do so.

[Five servers](where-the-time-goes.md#a-third-set-of-questions) ran the same 120 fair rollouts with and without it, for 14,500 commits each. Both had the two lanes. Figures are the range over three clients, in ms.

| In this order | Taken by neighbours from the worst server | Commit, p50 | p99 | File write, p50, which neither way touches |
|---|---|---|---|---|
| Beside | 20% | 13 to 19 | 34 to 45 | 12 to 14 |
| After | 62% | **44 to 59** | 287 to 299 | 16 to 18 |
| Beside | 64% | **24 to 28** | 154 to 197 | 16 to 19 |

Only the last two compare. Main's writers did not gain in them, but main's machine lost a third to its neighbours in the last.

## The fence

A second reader found that [a paused node could acknowledge a lost commit](bugs/a-paused-node-acknowledged-a-commit-that-a-failover-had-lost.md). To read the witness proves nothing while the last primary's commits can still be added.
So the witness takes testimony from one server process, named by its start. A node checks a new one, has both shards admit it, and checks it again. A server that fails the first check disturbs nobody, and the right one can be admitted again if it returns.

| Planted | Caught by |
|---|---|
| `skip-admission` | `TestANodeThatWakesAfterAFailoverAcknowledgesNoLostCommit` |
| `forget-commits` | `TestAStandbyWithACommitsMarkerAndWithoutTheCommitIsRefused`, in one run of two. On a slow machine the next horizon gives the loss away first. |

The manifest has no such fence, so [a cut is witnessed too](bugs/a-paused-fork-kept-a-cut-that-a-failover-had-lost.md) before it goes there.

## What is left

- On the old way, a commit is matched to its server by the timeline of the node's latest connection. That rests on the old primary's having stopped.
