# Where the long waits went

Three promise checks of 0.6.0 missed their bounds, and so did [the runs on many machines](twenty-thousand.md). This is what could be repeated on one machine of 32 cores, at a load of about 45.
The load was a script of its own, and each figure is from one run.

## SQL's 18 and 23 s after a primary's fault, with stock limits

Three nodes, a primary with two standbys, and 100 connections. Sixty clients forked, wrote, merged and discarded, and thirty wrote to main. Then the primary was paused.

| | Before | With idle connections shed |
|---|---|---|
| Longest wait of a fork's SQL | 6.9 s | 6.4 s |
| Of a merge | 9.1 s | 6.4 s |
| Of main's SQL | **20.1 s** | 6.3 s |
| Connections in use 12 s after the fault | 100 | 88 |
| Those of the nodes' own pools | 71, with 66 idle | 41, with 35 idle |

Six seconds are the failover. The rest was [a wait for a connection](bugs/idle-connections-kept-a-server-full-after-a-failover.md).

Smaller pools would slow every server for the sake of a full one. A short idle time would still leave it full for that long. Shedding only when refused fails because the node that is refused may have nothing to give. None of those was built.

## A small migration's merge that took a minute

The same four steps on six rows merged in 0.3 to 0.7 s beside twenty merging clients, in twenty tries with no fault. So the work itself is small. That run's log had attempts that were ended every 8 to 13 s, under a client that repeated its call every 6 s.

A larger migration showed such a cycle, of 7 s. The first guess was that [repeats cut their source before they follow](bugs/a-repeated-merge-cut-its-source-before-it-followed.md). They did, but mending that left the cycle as it was.
Its cause was [a refusal that nobody recorded](bugs/a-refused-merge-started-afresh-for-ever.md).

The first of the two fits the run better: 6 s until the caller goes and 3 s more until the attempt is given up make 9 s. It is not shown that it caused that minute, nor what made the first attempt slow.

## 40 and 80 s on many machines

Not repeated. Those runs had 32 servers near saturation and 20,000 rollouts, which one shared machine cannot stand in for, and no run with many nodes was made here.
A host was still behind with a bulk update 30 s after its commit, and statements on that table wait for it, so that may be part of it.

## A paused node on a server with no connection to spare

Forty forks waited 2.8, 2.9 and 3.2 s at the next node, against the promised 3 s. Two seconds pass before the paused node's backends may be ended. The rest is presumably their dials, since the same load waits up to 0.9 s with no fault.
It is not fixed. A node that leads nothing is heard only every 0.8 s, so a shorter silence would end live nodes' transactions after a brief stall.

## Transactions that an index on main ended on the hosts

Repeated with one host: `CREATE INDEX CONCURRENTLY` on main ended a fork's open transaction that had written the table, twice of twice, and spared one that had only read it.
A host builds the index's copy on the table of versions under a lock that excludes writers, and a fork that holds up a schema change for a second is ended, as the manual says. It is not changed.

## The paused node, again

At a load of about 90 the same case waited 2.1, 2.3 and 2.5 s, so 3.3 s was not repeated. The guess was that waiting leases sleep 100 ms between rounds of dials.
A build in which each finished dial woke the next ran beside those three, and waited 2.2, 2.3 and 2.5 s. It was not kept.

In [run 51](promise-checks.md#runs-49-and-later) a fork's statement queued 7.3 s for a backend while a node was cut off, and up to 3.7 s with no fault. Past its first four, a branch's pool opens none on a server that is 80% full.
Once the nodes [gave up idle connections earlier](bugs/a-busy-stock-server-let-nobody-into-a-real-database.md), run 53 had 2.5 and 2.6 s. That is one run, with another seed.

## A mount's 4.4 and 4.6 s

Twelve default mounts wrote a file every 150 ms. Each of three nodes was paused in turn, and the mount process was killed meanwhile. The load was 60 to 86 before, and 37 to 74 after.

| Killed, after the pause began | Longest write | With [the first renewal mended](bugs/a-first-renewal-waited-two-seconds-for-a-dead-node.md) |
|---|---|---|
| Never | 2.0 to 2.7 s | 1.8 to 2.5 s |
| At 0.6 s | 3.2 s | 2.1 to 2.3 s |
| At 1 s | 3.6 to 4.2 s | 2.2 to 2.4 s |
| At 0.9 s, and again at 1.8 s or once the heir answered | 4.4 to 6.2 s | 2.8 to 3.1 s |

Each heir still takes 1.1 s to find the dead door. The guesses, `probeTimeout` and that `retry.Judge` asks each rival once, were not needed to explain any of these, and neither was changed.

## `pg_locks` while a node is cut off

A node that has lost its peers and not the database keeps its sessions, and only it knows them. The server shows its backends, but not whose they are, nor the sessions that rest.
So the others [refuse](bugs/a-node-that-was-cut-off-was-taken-to-have-no-sessions.md). Nothing was built. Two ways were weighed:

| Way | Against it |
|---|---|
| End that node's backends | A read of `pg_locks` in one branch would end every branch's transactions there |
| Have each keeper tell the server which branches it has sessions of | Only those branches would then fail. It is the one to try, and adds a round trip to a branch's first login at each node |

## A backup's case that failed beside others

The first version of `A-the-manuals-backup-script-names-a-time-to-which-no-bucket-can-be-restored` once got a 503 among other cases, and passed alone.
It starts SeaweedFS on its default ports, whose parts meet at sockets in `/tmp` that no network namespace keeps apart. So did one other case.
Of eleven runs, four at a time, two could not start SeaweedFS, one hung after its cluster had started, and most of the rest had broken replies from the bucket before Tine was running.
The 503 itself was not seen again, but it is what Tine answers when its bucket fails. The copy in `test/bugs` has ports of its own, and `make promises` now has too.

## `cluster wait` that never returned

After nodes had been killed eight times on a loaded machine, it said for minutes that groups were still moving. The suspect was the limit of 5,000 unapplied entries for a new leader, but a follower applies those in the end.
A leader whose followers all have its log stops ticking. One whose last message was lost is *probed* until it answers a heartbeat, and so for ever, and nothing is handed to a follower in that state.
`TestAnIdleGroupIsHandedToAFollowerThatHasMissedAMessage` hung a drain in that way. A group now stays awake until each follower replicates. The first hang's state was not kept, so this fits it and is not proved to be it.

## The third second

A node's fault usually shuts a door for 2.1 s, and now and then for 3.1 to 3.4 s, against the promised 3. Each probe that waited over 2.45 s in [runs 80 to 85](promise-checks.md#runs-83-to-85) was laid beside the nodes' logs.

| Cause | How it showed | Now |
|---|---|---|
| A split vote | Main's shard was led again after 2.8 s and two terms, and the other groups after 1.5 and 1.8 s and one. Of 256 changes of leader in runs 80 to 84, two skipped a term, and those were run 83's two longest waits at the S3 door after one node's fault. | A candidate that is asked for its vote in its own term stands again at once, if its log is the better or, on a tie, its id the lower. So does a leaderless copy that must refuse a pre-vote. |
| The lost node led the manifest and coordinated merges | The new leader was elected at 1.9 s, and ended those merges at 3.5 s. It had let them have a round to finish, and their coordinator a second to answer. | A coordinator whose node has been silent for over a second is asked in the first round, and has 100 ms. |

Only one of two candidates stands again, and on a message. A shorter timeout for candidates was not built: on a disk whose sync outlasts it, no election would ever end.
Both gains are worked out from the timeouts, 0.7 to 1.3 s and 1.1 s. Neither was timed by itself. `TestAnElectionThatCannotSucceedIsFollowedByOneThatCan` stops the clocks, so only the new rule can pass it.

What is left is 0.7 s for a beacon to go stale, up to 1.3 s for Raft's timeout, and 0.5 s for the old leader's leases. A relay takes 2.1 s to give up a door, and 2.65 s was seen.
