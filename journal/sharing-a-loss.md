# Sharing the load of a lost machine

## The problem

A lost server's row host failed over to one machine, the heir, which then had two hosts' work. An independent test (a model's) lost a server of five at 60% load, and rows waited 12 to 19 s.
With a slow heir they waited 68 to 108 s, in four runs of four, and files up to 80. No write was lost. Its timeline of the ordinary case:

| Seconds | Went to |
|---|---|
| 0 to 5.3 | The stand-in's wait before it deposes a primary |
| 5.3 to 6.1 | The promotion |
| 6.1 to 15 | Three or four doors that had never served the host, each of which started cold on the heir |
| For ever | A second writer had ended the branches' kept answers, so the host cost half as much again |

In a collapse the heir's backends also starved its node, whose vote the manifest needed. Each backend calls `setsid`, so where the kernel shares cores among sessions, a hundred of them outweigh a node a hundred to one.

## Options

| Option | Verdict |
|---|---|
| Send all the host's clients to one deputy door, and leave the branches | That test measured 8.5 s, and 5.2 with a shorter lease, but 12 to 45 s on a slow heir. The heir keeps the whole load. |
| Make main's copy unlogged, so that standbys are small | One backend that is killed for memory would empty it. |
| Serve on the heir first, and move later | Not built. It pays for cold backends twice, and a move then ends transactions that have only just been repeated. |
| **Move first, a branch that a client waits for before the rest** | Chosen. The new primary only has to give rows away. |

**Not after every promotion.** A standby with a machine to itself is idle, and with two hosts, emptying it would double the other's load. So the manifest records where each primary runs, and only a host that has come to another's machine is emptied.
PostgreSQL's timeline dates that news, since nodes may know one machine by two addresses.

**One node moves them all.** If each door moved its own clients' branches, each would open five connections to the new primary.

**The client must follow its branch.** A door is warm only with its own host, and must be the sole writer to answer by itself. A list of fallback doors cannot say where a branch will go, and a relay shares one list among its branches.
A door that forwards would cost 135 µs for every later query. So a relay whose first door is silent asks. A client without one takes the next door, and the branch prefers that door's host.

**A login waits for fresh news of its host.** Otherwise the first logins reach the new primary a moment before the manifest hears of it, and start the cold doors after all.

## What each step gave

Four servers of one core, 45 to 65% busy, 85 to 120 branches on each, no mounts. The machine was shared, and each line is one run, so differences of a second or two are noise. In all, files and objects were back in 2.5 s.

| | The longest wait for rows, s | The first moves took, s | The host was empty after, s |
|---|---|---|---|
| Before | 13.4 | | Never |
| The shorter lease, priority, and moves four at a time | 7.1; 9.3; 10.2 | 2.1, and then 0.2 to 0.9 each | 22 |
| Moves share their transactions | 6.2 | 1.2 to 1.5, all together | 9 |
| A client gives up after 3 s, on a noisier machine | 13.8 | 2.5 to 3.1 | Over 18 |
| It gives up only on a move that is slower than the others | 8.1; 8.5 | 1.2 to 2.4 | 9 |

Rows were then back in 6 s only at best, and never within 2 s of the promotion.

**A move is some sixty round trips,** and on a full core each waits 10 to 50 ms for its backend to run. More at once would only have meant more cold backends. Each move still follows its own protocol, and `base/share.Batch` gathers those that
reach the same step: a cut, a mirror, the hold with its fence. A branch that is large, has changed its schema or is being written takes that step alone.

The first form took a batch's cuts in one transaction. A snapshot takes its own transaction for committed, so a later one did not always cover it. Each now has its own, and only the last waits for the log.

**The fourth line was a timeout that was shorter than what it bounded.** Clients that gave up were served on the heir by cold doors, which slowed the other moves past the limit too. Two more of that kind were found:

| | Was | Now |
|---|---|---|
| A probe of a host | After 3 s it ended all work there, copies included, and its own connection. That is how a busy host came to "not answer" two logins. | The host is passed over after 3 s, and work ends after 12. |
| A cut | After 0.5 s without the steward's answer, the asker took it again, on a new connection. | It waits three times as long while the steward is heard. |

## The bounds

`make failures FAILURES='--servers 4 --no-mount --main-rate 100 --record none --residents 90 --warm 42'`, once for each fault. Other work kept the machine's load near 100 and used the same cores, so the waits are too long by an unknown amount.
The servers' own work was 35 to 65%. No answer was wrong, and no rollout failed.

| | Bound | `leader` | `slow-heir` | `main` | `slow` |
|---|---|---|---|---|---|
| Promotion, s | | 3.1 | 2.8 | 2.8 | |
| Files and objects, s | 3 | 2.4 | 2.4 | 1.9 | 0.4 |
| Forks, s | 3 | 1.2 | 1.4 | 1.4 | 0.1 |
| Rows, s | 6 | **13.0** | **8.8** | 5.4 | 2.1 |
| After the promotion, s | 2 | **10.4** | **8.8** | 2.0 | |
| Other servers' rows, s | 2 | 1.5 | **3.0** | | |
| The largest share of the lost branches | 2 | 1.4 | 1.4 | | |
| Of the lost CPU | 2 | 1.8 | **2.2** | | |
| The slow server's turns, % | 50 | | | | **80** |

A slow heir no longer collapses the cluster.

## Where the rest went

Each step of each move was then logged, on four servers that were half busy. Seconds are from the loss, and each column is one run on a shared machine.

| | At first | Fewer round trips and logins | The steward tells the others |
|---|---|---|---|
| Promotion | 3.0 | 2.8 | 2.8 |
| The manifest knows | 3.7 | 3.5 | 3.0 |
| The first moves have copied | 4.8 | 3.8 | 3.4 |
| Their writers are held | 5.3 | 3.8 | 3.4 |
| They have settled | 5.8 | 4.3 | 3.7 |
| Half of the clients that waited are answered | 6.1 | 5.0 | 4.1 |
| The last is | 7.1 | 9.8 | 6.3 |

The first guess was round trips alone. A profile showed the heir's core full from the promotion on, and all three survivors' for six seconds after the moves. Most of that was cold processes: 55 logins by the mover, and 13 to 16 new backends on each survivor.
The changes were not measured one by one, but each owns a line of the table.

| Wait | Cause | Now |
|---|---|---|
| 22 logins ahead of the first move | Each of the steward's duties had one waiting at the dead address, and each other node probed. | Duties pause while the host is silent, and for 2 s on a lodger. Nodes ask the steward. |
| The mover shared the heir's core | The next node in order was also the first standby's. | A substitute is chosen from the other machines. |
| 1.0 s of copying | Some 20 round trips for the parent, as many for the child, a plan for each branch and table, and a connection for each of main's cuts | 11 for both, a plan for each table, and one batch of cuts. Parent and child share a transaction only if neither has changed its schema, since a parent's copy is what makes a host follow its columns. |
| 0.5 s for the hold | Two shared transactions each waited for their slowest member, and the first arrivals took both. | One connection holds all, by locks of its session. A fence is sent only on the session that took the lock, so it still decides. |
| New backends on full cores | A lease stalls after 20 ms, which lets in another, whose cold backend slows the rest. | While enough backends circulate, a lease waits for one, up to a second. |
| Clients at a door that is cold with their new host, for 3 to 5 s | The relay forgot all but three doors each time that a route was asked for, and guessed when a node was slow. | It remembers, and asks the next node. |
| The sweep | 32 at once, 4 s after the promotion | 16 at once after 8 s, with rests |
| Main's shard took nothing for a second | Its lead was offered to a follower that had yet to apply the removal of the dead voter, and so declined. | The offer waits for that. No loaded run has had this change. |

**What went wrong.** An empty list that was not nil once made heavy branches pass for copied, which the tests caught at once. A loaded run of that same build read one row as absent that the branch had inserted again after the failover.
A later trace found no heavy branch in that load, so **the cause is not known**. It did not recur in ten later losses, nor in some 400 moves under repeated transactions, half of them through two doors.
A second reading (a model's) has a likely cause. That build also [drew keys wrongly](bugs/forks-on-a-row-host-drew-the-same-keys.md), which gave a few branches a position in a sequence, and so made them heavy after all. The empty list then passed their rows for copied.
Both are mended, and the second never reached main. The run's record is gone, so this is not proved.

### With cores of their own

`make failures` had only ever run beside other work. These ran with nothing else on the machine but each other, on eight cores each, with mounts. The four with the recorder ran at once, which nearly doubled what the same load took. No answer was wrong.

| | Bound | `server` | `leader` | `server` | `leader` | `main` | `slow` |
|---|---|---|---|---|---|---|---|
| Runs at once; recorder | | 2; no | 2; no | 4; yes | 4; yes | 4; yes | 4; yes |
| Busy before, % | | 34–47 | 37–49 | 75–84 | 74–92 | 74–92 | 67–86 |
| Files and objects, s | 3 | 1.9 | 2.1 | 2.4 | 2.2 | 0.4 | 1.1 |
| Rows, s | 6 | 3.9 | 3.5 | **9.1** | **9.6** | 4.9 | 4.9 |
| After the promotion, s | 2 | 1.4 | 1.3 | **5.6** | **7.6** | **2.2** | |
| Other servers' rows, s | 2 | 0.5 | 0.8 | **2.1** | 1.7 | | |
| The largest share of the lost CPU | 2 | 3.4 | 2.6 | 0.7 | 0.6 | | |
| The slow server's turns, % | 50 | | | | | | 0 |

The first two ended 16 s after the loss, so their CPU is that of the moves, where the bound is for a minute later. Five servers at 80% leave four with 100%, which no design could serve in time. **The target, 70%, lies between, and was not run.**

On twenty separate servers, a build in which the relay still forgot doors had 7 to 14 doors on every host after a loss. Later one node turned its clients away, and 18 doors opened 1,276 backends on its host.
All relays now fall back on the same deputy. [Both have since been run at that size](twenty-thousand.md#for-the-release-of-070), with no collapse, and rows waited 9 and 12 s. Nothing bounds the sum of the doors' pools on a host.

What stands in the way is the processor. A move is still some 35 round trips in a row, and on a full core each waits 50 to 100 ms for its process to run. To try, in order:

- Copy a light branch once, under the hold, which saves a cut and a copy.
- Give the mover's backends priority over rollouts'. PostgreSQL has no setting for that.
- Log in to the standbys before the promotion. Those sessions outlast it, but the stand-in admits none.

A slow server now gets no turns, presumably because its leases queue at the door, where the node sees them, and no longer among its backends.

## The stand-in's lease

Halving it had once cut every session of a busy primary. Any keeper's lease also lapses if the machine that is lost led its Raft group. So a lapse now holds answers back: a later renewal in the same epoch shows that nobody had taken over.
Clients are cut off after 4 s, as before. The quick deposition needs the keeper to be silent too, so a slow server or an election still has 5 s. Promotion went from 5.3 to 6.1 s to between 2.5 and 3.5.

## Reverts after a move

A revert is a merge from the target as it was. After a relocation that is a former self, which the new home has as a mirror, so the plan only had to name it as the source. One thing does not carry: a revert's mark names its merge by a transaction id,
and that is another server's. Such a mark never cancels the merge's, which can cost a later merge a conflict, and loses nothing.

## Not built

| | Why |
|---|---|
| Making a login wait for real databases to move | A dump takes longer than the client would wait on the lodger. The sweep moves them. |
| Hauls in committed pieces | A piece by keys reads all the new history, and `tine.behind` would need a snapshot for each. A failover still restarts a haul, but a lodger's branches no longer wait for it. |
