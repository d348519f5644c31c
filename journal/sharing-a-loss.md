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

Rows are back in 6 s only at best, and never within 2 s of the promotion. That is not met.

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

A slow heir no longer collapses the cluster. What stands between 8 s and the limit, which is the promotion and a few tenths:

| Seconds | Go to | To try |
|---|---|---|
| 0.4 to 1 | The first connections to the new primary, until the manifest knows | |
| 1.2 to 2.4 | The moves: one mirror of the parent, and two of the branch | Copy a small branch once, under the hold |
| 0.5 to 3 | The clients' first statements. Each repeats an open transaction, which needs a backend of its own, and those start cold. | Have the survivors' pools start and warm them while they wait for the promotion |

A slow server is not noticed, since its node has priority and so no queue. The probe's own delay would show it. That needs a host to get fewer turns and not none, or a burst would all go to the rest.

## The stand-in's lease

Halving it had once cut every session of a busy primary. Any keeper's lease also lapses if the machine that is lost led its Raft group. So a lapse now holds answers back: a later renewal in the same epoch shows that nobody had taken over.
Clients are cut off after 4 s, as before. The quick deposition needs the keeper to be silent too, so a slow server or an election still has 5 s. Promotion went from 5.3 to 6.1 s to between 2.5 and 3.5.

## Reverts after a move

A revert is a merge from the target as it was. After a relocation that is a former self, which the new home has as a mirror, so the plan only had to name it as the source. One thing does not carry: a revert's mark names its merge by a transaction id,
and that is another server's. Such a mark never cancels the merge's, which can cost a later merge a conflict, and loses nothing.

## Not built

| | Why |
|---|---|
| Moving a real database | Its files hold one server's transaction ids, log positions and role OIDs. `pg_dump` is not on nodes, and does not promise an equal database. |
| Leaving it behind while its branch moves | The load that matters would stay. Cuts, fences' gaps and `pg_database` all take a branch's databases to share a server. So the branch moves between the drop of its last and the making of its next, as test runners do at each run. One that inherits a real database stays. |
| Hauls in committed pieces | A piece by keys reads all the new history, and `tine.behind` would need a snapshot for each. A failover still restarts a haul, but a lodger's branches no longer wait for it. |
| Copying a branch beside its parent | It would save a quarter of the round trips. But a parent's copy is what makes the host follow a column that the parent took from main, and the child's values there would be dropped. |
