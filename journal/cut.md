# Taking a cut

## Problem

A fork must show one instant of three stores that share no clock and no log. Rows are ordered by
PostgreSQL's commits; files and objects by a shard's Raft log. Reading each position in turn is not
enough: a writer that goes row, file, object can slip between the two readings, and the fork then holds a
file whose row it lacks. `TestCutsAreExact` is that writer.

The way out is to take the database's snapshot while the branch's files and objects stand still. What
was open is how to make them stand still, and how often to pay for it.

## Options

All four are in commit `64a86d1`, chosen by `TINE_CUT`. Each run is `tine bench forks --count 8192 --over 5s`
on an idle 32-core machine, three times, with writers on main at `--main-rate` 2,000 (100 file and object
writes a second) and 20,000. Times are in milliseconds, as the range over the three runs.

| Way | Main's rate | Fork p50 | Fork p99 | Main's file write p99 |
|---|---|---|---|---|
| One cut for each request, holding writes | 2,000 | 1,982–2,294 | 3,916–4,391 | 2,081–3,932 |
| Batched, no hold: cut, check, try again | 2,000 | 5.7–5.9 | 21–30 | 10–11 |
| | 20,000 | 12.9–13.5 | 252–492 | 10–11 |
| Batched, holding, then resting as long as the cut took | 2,000 | 5.3–5.9 | 13–18 | 12–14 |
| | 20,000 | 8.9–9.2 | 20–54 | 12–15 |
| **Batched, holding, no rest** | 2,000 | 4.4–4.7 | 12–14 | 12–15 |
| | 20,000 | 9.0–10.0 | 16–20 | 12–16 |

## Choice

Batch, and hold. A cut costs about 1.1 ms however it is arranged, so one for each request tops out near
860 a second, and main's writers queue behind every one of them. Without the hold, forks starve as main
gets busier: the slowest took 3 to 5 s. The hold costs main's writers 2 to 5 ms at p99.

The hold is only there to make the check pass. Exactness rests on the check alone: a linearizable
reading, after the marker has committed, that the branch's head has not moved. So a leader that was
deposed or paused while it held the branch makes a cut fail, not a wrong one.

Batches form at the leader of the parent's shard, because that is where writes are held. If each node
batched its own requests, a hundred nodes would take a hundred cuts of main at a time. The fork itself is
proposed by the node that took the request, which keeps request ids and retries out of the batch.

## A wrong guess

The first version rested between cuts, on the theory that back-to-back holds would starve the parent's
writers. They do not: the gate admits in arrival order, so the writes that one cut held go before the
next cut. The rest bought main's writers nothing, and cost forks a millisecond at the median. It is gone.

## Where a fork's time goes

Each step was timed in six runs of 140,000 mounted rollouts an hour, on 32 cores, with 108 forks each. Neighbours took a tenth or so of that machine in five, which then missed every bound. These are the sixth's means, in ms. Its nodes were kept on eight processors or more.

| | To the node | The name | The last cut, and the hold | The marker | Settling | The quorum's reading | The manifest | Back to the caller | p50; p99 |
|---|---|---|---|---|---|---|---|---|---|
| Of main | 1.3 | 0 | 1.0 | 3.7 | 0 | 0.8 | 2.9 | 1.1 | 8; 31 |
| Of a prepared branch | 1.1 | 1.1 | 0.9 | 3.2 | 1.2 | 0.7 | 3.8 | 1.5 | 11; 38 |

The marker's SQL is 0.2 ms of its time, and the rest is its commit. The slowest forks had no one cause. In the crowded runs about a third of their time passed outside the node, on the way from and to the benchmark's own process, which is starting 32 rollouts just then.
Whether more processors for the nodes would help was the other question of those runs, and the neighbours drowned the answer.

| Waits in series | Were | Are | Least |
|---|---|---|---|
| A fork of main | Half of the last cut with its commit; main's writes; the marker's commit; a quorum; the manifest | Main's writes; the marker's commit; the manifest | One commit |
| Of a branch | The name; the marker's commit; a quorum; the manifest | On main's server, the marker's commit and the manifest. On a row host, the quorum too. | |
| Of one that has not changed | The same | A query; a quorum; the manifest | |

**The hold ends at the snapshot.** Exactness needs the files to stand still at that instant, and not until the marker is durable. The server says when it has passed, by a notice, which it sends at once. The quorum's reading, the branch's writers and one more cut then go on beside the commit.
A row host's cuts go through its steward in batches, and do not yet say so.

**The name is looked up beside the cut,** which begins on this node's guess. Nothing is recorded until the manifest agrees.

**Not built: one commit.** The manifest could take the fork while the marker commits. But a marker that a crash then loses would have every node refuse the database, so such a fork must be provisional, and each door must know that.

## Sharing a cut

Each of 8,192 calls to fork one prepared branch took part in a new cut, and each cut cost every row host a step of its mirror. Now the leader offers the branch's latest cut again, if the shard's head has not moved and PostgreSQL finds nothing that its snapshot does not see.
The manifest is unchanged, so that lasts until the next horizon, and a fork that races one takes a new cut. A snapshot's server is not even asked.

| How to know that the rows are the same | Against it |
|---|---|
| Each writer leaves a mark | A write more for every transaction, on several paths |
| The branch's only door says that it has sent nothing | It costs the same for any schema, and is the next step. The door must remember branches that have no session. |
| **Look at the branch's versions** | Built. It gives up past 512 tables, 48 with any branch's versions, or 1,000 versions in one. So a large application gains only if it forks a snapshot. |

| 500 forks of one branch in 5 s, on one server, three times | Cuts | Fork p50, ms | CPU for each ready, ms |
|---|---|---|---|
| A new cut for each | 500 to 502 | 3.1; 3.7; 3.9 | 9.1; 9.8; 10.3 |
| Shared | **4 to 5** | 3.1; 3.9; 4.1 | 8.5; 9.7; 9.9 |

Both ran at once. With a quick disk and no standby, the look costs what the commit did. The gain should be where a commit waits for a standby and each cut is mirrored. [Five servers](where-the-time-goes.md#a-third-set-of-questions) were to show that,
and their neighbours changed the waits tenfold between runs. So **no gain in time has been measured** for this, nor for the shorter hold or the name's look-up.

`TestAForkSharesACutOnlyWhileItsParentIsUnchanged` makes 15 kinds of change just after a shared cut, and fails with the planted bug `stale-cut`. `TINE_SLOW_PATHS` has `same-cut` and `early-release`.
An independent test (a model's) made 4,917 forks between 937 writes of rows and objects, while nodes were killed or paused 13 times and the primary killed 3. Each had every acknowledged write. It did not count how many shared a cut.
