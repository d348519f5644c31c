# One Raft host for all groups, and what a read and a write cost

## The problem

The manifest and every index shard are Raft groups, and every file or object write is a proposal. The cost of a rollout counts
the CPU of all nodes, so the cost of one proposal and of one linearizable read matters as much as their latency. A
standard rollout makes 150 such writes and 1,000 such reads.

The first host (`4fccd51`) used etcd's `raft` as it comes: `ReadIndex` for reads, and every entry sent to every copy at once.
All groups of a node share one log store, so one `fsync` serves them all, and one beacon for each pair of nodes stands
in for the groups' heartbeats. `BenchmarkGroup` showed that a lone read from a follower cost 0.47 ms of CPU across the
nodes, and a lone write 1.7 to 2.6 ms. In a profile of writes, 52% was system calls (22% `fdatasync`, 15% socket
writes) and Raft's own stepping 3%. So the cost is the number of messages, wake-ups and syncs.

## Reads

| Option | Messages for a follower's read | Relies on |
|---|---|---|
| `ReadIndex` | 6, through three Raft loops | nothing |
| The reader counts the quorum | 2, through no loop | nothing |
| A leader's lease (not built here) | 0 on the leader, 2 elsewhere | clocks' rates |

In the second, the reader asks the leader for its term and commit index, and enough other voters for their terms. Its own
copy counts, so with three voters one answer is enough. The answer comes straight from the connection's goroutine, out of an
atomic status that a replica publishes before it tells anyone anything. That was chosen (`22891a7`): the host then relies on
no clock. The index later built a lease of its own on top, for the reads that are frequent enough to need one.

## Writes

A commit needs one of the two followers. So the first change (`22891a7`) sent entries at once only to the follower that had stored the
latest entry first, and to any copy where a caller waits. The others got a merged batch every 20 ms, for one message and one sync, and
notices of a new commit index rode along with the next entries. To Raft this is only a slow network. Half of it was later removed.

## Figures

`go test -bench 'Group/./.*/^1$' ./internal/consensus` with `GOMAXPROCS=4`: four nodes in one process, on a real disk, one
caller. Two alternating runs of each, on a 32-core machine at a load of about 25. CPU is that of all four nodes.

| | Before (`d1a7095`), CPU µs | After (`22891a7`), CPU µs | Before, latency µs | After, latency µs |
|---|---|---|---|---|
| Read on the leader | 252, 256 | 87, 141 | 141, 142 | 74, 101 |
| Read on a follower | 472, 465 | 89, 159 | 298, 301 | 79, 109 |
| Read on a learner | 468, 505 | 298, 305 | 301, 315 | 210, 176 |
| Write on the leader | 2,112, 1,738 | 1,242, 1,400 | 1,094, 1,166 | 1,211, 1,839 |
| Write on a follower | 2,551, 2,425 | 1,661, 1,744 | 1,456, 1,314 | 2,106, 1,662 |

Writes cost about 30% less CPU, and on this busy disk they took longer. The likely cause is that a commit now waits for one
chosen sync where it had the faster of two. Single runs on the same machine when idle gave 850 µs before and 830 µs after on the leader.
With 64 callers a write costs 60 to 145 µs either way, since they share their batches.

The 30% was judged worth the latency, and real traffic showed that to be wrong. Two three-node clusters, one holding messages back and one not, ran
`tine bench --rows 10000 --files 1000 --objects 1000 --rollouts 96 --live 32 --think 200ms --main-rate 100` side by side, three times, at a load of 140 to 200.

| | Holding back | Sending at once |
|---|---|---|
| Nodes' CPU for a rollout, ms | 1,234, 1,244, 1,317 | 1,251, 1,304, 1,348 |
| File write, p50, ms | 22.5, 20.7, 28.2 | 23.6, 19.7, 25.7 |
| The slowest of 12 forks, ms | 171, 50, 81 | 56, 15, 39 |

It saved about 3% of the nodes' CPU, and the slowest fork was worse every time. The samples are small, but fork p99 is a target, and one stalled disk
should not be a commit's problem. Both voters now get entries at once, which also removed the code that chose between them. Batches remain for
learners, of which a large cluster has dozens, and for notices of a commit.

Holding notices back had a cost that the benchmark could not show. A discard proposes, and then waits for the entry that
says its branch is fenced, which another node proposes. That wait would have grown by up to 20 ms, so a copy that has
just proposed now gets everything at once for the next 20 ms.

## Idle clusters

Thirty hosts in one process took 3.3% of a core each, which suggested that idling was cheap. A real cluster of 100 nodes on one machine burnt 14 cores doing nothing.
Every pair exchanged five beacons a second, every node greeted every other each two seconds, and every connection had a timer of its
own. Now only pairs that include a leader beacon that often, a node greets four others, and one timer serves a process.

| Idle `tine dev`, % of a core for each node | Before | After |
|---|---|---|
| 30 nodes | 9.0 | 3.9 |
| 100 nodes | 14.2 | 4.8 |

These are single 10 s readings on a heavily loaded machine, and include the manifest's clock and reclaim. Traffic still grows with the
square of the number of nodes; past a few hundred it would need gossip.

## Losing a leader

Time is counted in ticks, which a paused process misses, so it blames nobody when it wakes. `BenchmarkFailover` cuts the leader off
silently and times the next committed write: 1.36 s on average and 1.61 s at worst in 20 trials, against a target of 3 s.
Of that, 0.6 s is the wait for a beacon and the rest Raft's election timeout. A node that is stopped hands its groups over first.

## What the tests found

`TestLinearizableUnderFaults` reads and increments counters at every copy, through partitions both ways and one way, pauses, power loss,
and old and empty disks. It found no violation in either version, and it fails with the planted bug `stale-read`, as
`TestPowerLossEverywhere` does with `skip-fsync`. The one failure was the test's own: it took a node that had been dead for a moment as
replaced, and crashed a second.

Reading found two queues with no bound: a copy that applied slowly kept all that it was sent in memory, and an rpc server's limit was
for each connection. Both now have one.
