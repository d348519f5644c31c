# Where the time goes

## The questions

These were written before any machine was borrowed. One machine cannot answer them: the job needs some 200 cores, and what is asked is how machines wait for each other.

1. How long do 20,000 live, mounted, fair rollouts at 200,000 an hour take, and a burst of 8,192 in five seconds, beside the least that the hardware could need?
2. Do the machines compute, send, write or wait meanwhile, and why are the last ones last?
3. What gives first under more load, and do four times the machines serve four times as much once both are saturated?

In short: the job took 1.04 times what its own pauses allow, but on five to twelve times the CPU that it needs. Machines computed, or queued to. Disks and links were mostly idle.
Three costs grow with the **age** of rollouts, and no short benchmark shows them. The last rollouts were last because they thought longest, and the slowest requests were on the slowest machines.
[The third run](#a-third-set-of-questions) is the latest, and destroyed machines.

## The machines

28 servers of eight cores, each with a node, a row host's primary, two others' standbys and both blob stand-ins; twelve clients of eight; three machines for main. [test/fleet](../test/fleet/README.md) ran and sampled them.
The build was "Report the last two runs of the promise check", with ten million rows, 100,000 files and 100,000 objects. Settings were the defaults, but for 16 GB for each mount process, as the manual advises. Commits had no witness, except where said.

They were virtual machines. Their traffic is tunnelled on their own cores, a round trip takes 2 ms at least, and neighbours took from nothing to half of a machine. Each figure is one run.

## The table

*The job:* 25,536 mounted fair rollouts arrived over 450 s, at 204,000 an hour, and 21,855 were live at the peak. 332 were merged. Main took 1,800 to 2,500 rows a second.
*The burst:* 8,196 forks in five seconds, each mounted, with a read and a write in each store. It is the second on that cluster; the first, with cold doors, took 7.7 s.

| | The job | The burst |
|---|---|---|
| It took | 1,018 s | 5.57 s |
| The limit, by the schedule | 976 s: the last rollout's arrival and pauses, with no wait at all | 5.03 s: the last arrival, and about 15 round trips |
| The limit, by the processors | 31 to 68 s of the 224 cores, at [the floor](#the-limit) of 0.27 to 0.6 s a rollout. It used 3.3 s at the peak. | About 0.4 s, at 10 ms each. It used 59 ms. |
| Forked: half, 90% and the last of the servers | 448; 452; 454 s | 5.07; 5.10; 5.12 s |
| Ready | 449; 454; 456 s | 5.37; 5.55; 5.57 s |
| Ended | 929; 961; 1,018 s | |
| The same, of the clients | 947; 1,014; 1,018 s | 5.34; 5.38; 5.57 s |
| The long tail, from 90% of the servers to the last | 57 s | 0.02 s |
| Fork, p50 and p99, ms | 57; 336 | 78; 188 |
| Ready | 389; 3,113 | 310; 1,119 |
| Row by key; commit | 8, 135; 18, 119 | First read 73, 734; commit 12, 56 |
| File read; write | 3.5, 94; 46, 262 | 15, 85; 21, 83 |
| Object get; put | 11, 108; 37, 193 | 9, 46; 18, 64 |
| Merge; discard | 1,516, 4,686; 115, 365 | |
| A server's cores, until 90% had ended: computing | 38% | 27% |
| Sending: the tunnel and the kernel's threads | 19% | 17% |
| Idle, or taken by neighbours | 42% | 56% |
| At the peak, from 370 to 450 s: computing; sending; idle | 51%; 24%; 25% | |
| Share of that time in which a task waited for a core; for the disk | 56%; 3% | 27%; 3% |
| A disk was busy; it wrote; a server sent | 31%; 66 MB/s; 32 MB/s | 30%; 43 MB/s; 19 MB/s |
| Why the last were last | The last 1% arrived late and drew 434 s of pauses, against a mean of 350. They waited 41 s, as the rest did. | 78 of the slowest 79 were on three servers, whose neighbours took 19 to 33%. All were due in the first two seconds. |

The targets for fork (50 ms) and ready (250 ms) are missed by 4 to 12 times. Forks were rationed for 20 s, once the last had been made.

No rollout had a wrong answer or failed. Ten calls were repeated, since their clients stalled for three seconds. **Two of the twelve closing audits of main did fail, and the run is not proof for those.**
The next benchmark had been started by the clock, 53 s before the job's last rollout ended, on just those two clients. Two processes then wrote the same tracks, as [once before](scaling-out.md#what-each-run-found). The data was loaded again for what follows.

### The limit

A fair rollout's rows alone take plain PostgreSQL about 270 ms. Files, objects, three copies of each write and a hop through a door are estimated to double that. For ready, the 10 ms are an estimate of a login, two statements, a mount and two small commits.
The disks were busy a third of the time, and the links carried a quarter of a gigabit. So the limit is the processors'.

## What they computed

| At the peak | Row hosts | Nodes | Tunnel and kernel | Stand-in database's gates | Standbys | Blob stand-ins | Mounts | Relay | The benchmark |
|---|---|---|---|---|---|---|---|---|---|
| Busy cores | 50.5 | 42.7 | 53.1 | 12.5 | 6.1 | 6.0 | 19.0 | 6.7 | 25.7 |
| Tasks in the queue for a core | 49 | 115 | 88 | 129 | 7 | 26 | 28 | 12 | 80 |

Servers that were a quarter idle still had 15 tasks each waiting for a core. A request wakes six to ten threads in turn, and each queues. A row by key took 4 ms at a third of the load, and 14 at the peak.
The gates take 7% of the CPU and make 31% of the queue, so a real database would do better. Of the 141 backends at work on hosts, 65 waited for a standby, 39 ran or queued to, 29 waited for their door and 9 for the log.

## What grows with age

| Each rollout, or share | Living one minute | Living six | Cause |
|---|---|---|---|
| Statements that the door composed | 43–48% | 57% for four minutes, then **3%** on the node that was followed | Not traced. It came back as the load fell. The node was at its budget, with some 1,300 cuts of main alive. |
| Listings asked of a node | 13–18 | **400** | A fork lists again each directory that main has changed since its cut, and a lookup lists to count links. A sixth of a node's CPU, and a quarter of a mount's. |
| Backends that prune main's history | Under 3 of 29 | **10 of 39** | An epoch was looked up in an array with a NULL, which PostgreSQL walks. With 5,000 epochs, 200,000 lookups took 1,143 ms, and take 54 now. |

Young blobs also reached their default limit, so that contents went to the stand-ins again.

## What grows with the cluster

- **Monitoring.** Each node's `/metrics` had every server count its versions. With a scrape every 10 s, that was 5 of the 39 running backends. A count now serves scrapes for twenty times as long as it took.
- **The witness of commits,** which [has left the manifest](witness.md).
- **Every node applies every fork.** In the burst that was 11% of the nodes' CPU, or 90 µs for a fork on each. So the manifest could take about 10,000 calls a second, at any size. Hashing logins' passwords was 6%.
- **Main had 14 backends for each server.**

## Past it

| | 7 servers, 3 clients | 28 servers, 12 clients |
|---|---|---|
| No pauses, and 130 rollouts live for each server: served an hour, from 20 to 80 s | 56,600 | 166,900, or 2.95 times |
| Servers' CPU for each | 2.35 s | 3.05 s |
| Taken by neighbours: the worst server; the worst client | 13%; 11% | 27%; 47% |
| A rollout's median wait: on the quickest server; on the slowest | 36 s; 72 s | 40 s; 112 s |
| A burst of 73 forks for each core: ready p50; p99 | 248; 578 ms (at 37 a core) | 1,493; 4,397 ms, and all ready in 8.1 s |

**What gives is the slowest machine.** Every server got the same number of rollouts, a group holds its place until its slowest has ended, and the quick servers were 40% idle. Nothing shared was near its limit: main was 42% busy at most.
Both runs began while the hosts were still writing out their copies of main. Minutes later, with quieter neighbours, the same 28 served 247,000 an hour although commits then had a witness. That is 4.1 times the seven's first 40 s, but the seven were not run again.
So the ratio lies between 2.95 and 4.1, and the machines differ by more than the sizes do.

In the burst of 16,392, 100 of the slowest 164 were on one server, and their time went on the first statement. That includes the login, and the mirror of the parent.

## What stands in the way

1. CPU for a rollout, and above all what grows with age. Any benchmark of cost needs rollouts that live for minutes.
2. The number of threads that a request wakes. It sets the waits long before the cores are full.
3. Equal turns for unequal machines.
4. A group's first statement on a host, which is two to three fifths of the slowest readies.

5. A fork of a parent that has not changed still takes a new cut: a synchronous commit, and then a new mirror on each host. In the burst 55 calls at a time waited for cuts, 90 for mirrors and 44 for the manifest.

Those runs took 217 core-hours.

## A second question

Written before the second run. With the changes since, and with commits witnessed as on a real database, do **20** servers hold the same job, and have the costs that grow with age gone?

**No, and yes.** The build was "Ask whether twenty servers now hold the job", with ten clients. Neighbours took 12% of the servers, against 2% the first time, and up to 39% of one. So the waits compare badly, and the counts well.
The run was stopped after 540 s, with 5,732 rollouts ended and the rest checked as far as they had got. No answer was wrong, none failed, and 25 calls were repeated. Main was not audited. It took 57 core-hours.

| From 370 to 450 s | 28 servers, before | 20 servers, after, with the witness |
|---|---|---|
| Served an hour, of 204,000 that arrived; most live | 186,000; 21,855 | 168,000; 23,095 |
| Servers' CPU for a rollout | 3.3 s | **2.3 s** |
| Of that: hosts; nodes; tunnel and kernel | 0.98; 0.82; 1.03 | 0.79; 0.58; 0.68 |
| Mounts' CPU for it | 370 ms | 200 ms |
| Listings asked for it | 440 | **6** |
| Statements composed, on all nodes | 21% | 39% |
| Running backends that prune or count versions | 15 of 39 | Neither is among the ten busiest statements |
| Servers' cores: computing; sending; taken by neighbours; idle | 51%; 24%; 2%; 23% | 46%; 20%; 12%; 22% |
| Ready, p50; p99 | 733; 3,110 ms | 1,264; 6,542 ms |
| Commit, over the whole run | 18; 119 ms | 98; 436 ms |
| The first burst of 8,200, with cold doors: all ready; p50; p99 | 7.7 s; 541; 3,519 ms | 10.9 s; 1,295; 7,366 ms |

The second burst's clients did not start together, so it is left out. These gains are of many changes at once, each of which has its own page.

- The three slowest servers now got 412 to 930 rollouts, and most others over 1,400. Those few still waited up to three times as long as the rest.
- All of the slowest 1% of readies were on two clients, which had lost 23% and 35% to their neighbours. Half of that time passed before their first call.
- **Commits are now the longest wait:** 9 of a rollout's 52 s. Of 152 backends at work on hosts, 85 waited for a standby. Main's eight writers fell from 600 rows a second to 250, since each waits for its witness.

## A third set of questions

Written before the third run. One machine cannot answer them, since it has neither the cores nor a machine to lose.

1. With the job at its peak on 20 servers, what does the loss of a whole server cost, and then that of main's primary? Is every answer right, and does main pass its closing audits?
2. Do those 20 serve 200,000 fair rollouts an hour?
3. Do they serve 3.5 times what five do, both saturated and both warm?
4. With round trips of 2 ms and real standbys, what do [the overlapped witness](witness.md) and [shared cuts](cut.md) each gain? Five servers will do for that.

**Every answer was right, but the lost server cost minutes. No. No.** The fourth is answered on those pages, and only for the witness.

The build was main as of "Keep one program running for Python's mounts", with fault points compiled in and none armed. Commits were witnessed, the rows were attached, and nodes had their priority. There were 12 clients. It all took 195 core-hours.
**Neighbours took more than in either earlier run:** 15% of the servers in the job and 23% when saturated, and up to 68% of one machine. Each figure is one run.

### The job

Rollouts arrived at 204,000 an hour for 580 s. A server was destroyed at 405 s, and main's primary at 505 s. Of 2,064 groups, 537 were refused for 30 s and gave up. The other 24,432 rollouts all ended, with no wrong answer and 2,791 repeated calls.
300 were merged, and **all twelve closing audits of main passed.** At most 22,486 were live.

| From 330 to 400 s, before the faults | The second run, from 370 to 450 s | Now |
|---|---|---|
| Served an hour | 168,000 | 169,000, and still rising |
| Servers' CPU for a rollout, against a floor of 0.27 to 0.6 s | 2.3 s | 2.0 s |
| Of that: hosts; nodes; tunnel and kernel | 0.79; 0.58; 0.68 | 0.59; 0.59; 0.63 |
| Statements composed | 39% | 61% |
| Servers' cores: computing; sending; taken by neighbours; idle | 46%; 20%; 12%; 22% | 41%; 19%; 15%; 25% |
| A task waited for a core; for the disk | | 52%; 5% of the time |
| Fork, p50; p99 of each ten seconds | | 77 to 106; 224 to 471 ms |
| Ready, p50; p99 | 1,264; 6,542 ms | 833; 4,934 ms |
| Commit, p50 | 98 ms, over the whole run | 76 to 96 ms |
| Main's eight writers, rows a second | 250 | 510 to 590 |
| Backends at work on hosts; waiting for a standby | 152; 85 | 125; 62, of which 13 are markers |

| Seconds until it was finished on | Half of the servers | 90% | The last |
|---|---|---|---|
| Forked | 443 | 462 | 462 |
| Ready | 452 | 470 | 478 |
| Ended | 978 | 1,096 | 1,158 |

The limit by the schedule is about 910 s, for the last rollout that was admitted and its pauses. The last five were all on one host, and had waited 217 to 250 s, against a mean of 115. Of the slowest readies before the faults, nine in ten were on two clients.
A commit's wait is now its standby's. That is on another machine, so a slow machine slows three hosts.

### The faults

| | A server | Bound | Main's primary |
|---|---|---|---|
| A new primary was found after | 3.9 s | | 3.5 s |
| Files; objects, at most | 2.1; 3.0 s | 3 s | |
| Its rows: the median rollout; the worst | **15; 38 s** | 6 s | Main's writers 8.2 s, with their own backlog of 1 s |
| Other hosts' rows, at most, in the next minute | **13 s** | 2 s | 5 s, as before it |
| New forks | **None was admitted from 57 s later** to the last arrival | | So none was tried |

**What followed the loss was worse than the loss,** and no run on one machine had shown it.

1. The 1,159 branches moved, but most of their clients did not reach their new hosts' doors. The relay could name only three doors, which has been mended since. So every host was served by 7 to 14 doors, and its backends went from 330 to 600.
2. **A door had an eighth of its memory for answers for each server that it served.** Nodes reached their heap's limit of 1.5 GB. In a profile of three, collecting was 42% of their CPU. Statements composed fell from 62% to under 20%, and the cluster served 120,000 an hour on 111 cores.
3. One node then missed the manifest's readings, and turned its clients away. The other 18 doors opened up to 1,276 backends on its host, which queued for the lock manager. Each new one reads `pg_locks`. Beside them that node got 0.2 to 1.4 cores despite its priority, since each backend is a session to the scheduler. Its rollouts' rows waited up to 73 s, and 49 calls to files and objects over 10 s, up to 66.

The valve was right to admit nothing. A door's answers have had one budget since. All doors' backends on one host still have no bound, and the run was repeated only [for the release](twenty-thousand.md#for-the-release-of-070).

### Four times the machines

No pauses, and 130 rollouts live for each server. The five were run three times, in search of quieter neighbours. The first run had an earlier build, and one client that lost half of its time.

| From 20 to 80 s | 5 servers | Again | Again | 20 servers |
|---|---|---|---|---|
| Served an hour | 47,000 | 40,000 | 35,000 | 129,000 |
| Taken by neighbours: the mean server; the worst | 14%; 27% | 26%; 57% | 31%; 60% | 23%; 58% |
| Servers' CPU for each | 1.6 s | 1.4 s | 1.5 s | 1.9 s |

That is 2.7 to 3.7 times, and 3.2 against the run with the most similar neighbours. The CPU for a rollout alone would allow 3.0 to 3.4. Neither size was saturated: the quickest servers were half idle while groups waited for the slowest.

The bursts of 8,196 are left out, since slow clients were still busy and began up to 85 s late. On the five, 1,500 in 5 s had a fork p99 of 40 to 55 ms and a ready p99 of 209 to 340 ms while the worst server lost 19%. At 63% those were over 430 ms and 3.6 s.

## A hundred servers, on paper

| What grows | Measured | At 100 |
|---|---|---|
| The witness | Three copies' work for a marker | The same for each server |
| The manifest | 90 µs on every node for each call | The same share of each node at the same rate. A burst of 8,192 in 5 s takes a seventh of a core. |
| Main's connections | 14 for each server, at 20 and at 28. Now only the voters of the manifest and of main's shard keep reserves. Idle, 3 servers have 31, and 12 have 100 where they had 122. But the job on 20 still used 277, since every node took merges and main's clients. 48 were not run. | **700 idle, and up to 1,400.** To go lower, a few nodes must take all merges and all of main's clients. |
| Main's CPU | 4.3 cores for 28 hosts, with 1,800 rows a second | About 12 |
| A bulk write on main | Not run here. Each host still reads it from main. | 20 minutes of main's CPU for a million rows, at 12 µs each. **That does not hold.** |

Hosts already seed from each other, but a haul is not built so. It reads main's history in a snapshot that main vouches for, and a peer would have to pass on that snapshot, and hold its own pruning back for the taker.
It is still not built. `tine.hold_back` could do the second on a host, if each pull carried the lowest floor of all. But one dead host would then keep history on all the others for an hour, and a taker waits for two hauls in turn. So it should be for chosen donors, in clusters of a dozen hosts or more.

## On one machine, after the tail and the leaner mounts

The main number, by [the manual's method](../docs/performance.md#rollouts), on 32 idle cores. The two builds took turns. A figure in brackets missed a wait, and the result is in bold.

| Arrivals an hour | 50,000 | 70,000 | 100,000 | 140,000 |
|---|---|---|---|---|
| 0.6.1 | (4,379) | | | |
| `eaa16193` | 5,776 | 6,399 | **6,947** | (7,040) |
| 0.6.1 | 4,763 | **4,887** | (4,939) | |
| `eaa16193` | 5,582 | 6,823 | **6,821** | (6,859) |
| 0.6.1 | 4,766 | 5,209 | **5,121** | (5,217) |
| `eaa16193` | 5,759 | 6,847 | **7,017** | (7,050) |

| CPU ms at 100,000 an hour | All | Nodes | Mounts | PostgreSQL | Stand-ins |
|---|---|---|---|---|---|
| 0.6.1, its better run | 703 | 328 | 181 | 149 | 44 |
| `eaa16193`, its median run | 518 | 255 | 139 | 110 | 14 |
| The target | 333 | | | | |

That is 1.39 times, and the target is 2. At 140,000 only fork's p99 is missed, at 57 to 70 ms. The nodes are now half of the cost. A profile of them at `dbd4d580` had no peak:

| SQL door | S3 door | File door | Applying | Scheduler | Pebble's compactions | Raft's messages and log | Collector |
|---|---|---|---|---|---|---|---|
| 73 | 43 | 31 | 20 | 21 | 18 | 17 | 10 |

The S3 door's own HTTP is about 9 of its 43, and signatures 4. [Resting between requests](resting-between-requests.md) gained nothing. [What a call costs](what-a-call-costs.md) goes on from there.

## On one machine, after drafts and leaner doors

The same method, with a fifth rate. The build is "Count the history that a converted table inherits as locked work", with its CPU profile.

| Arrivals an hour | 50,000 | 70,000 | 100,000 | 140,000 | 180,000 |
|---|---|---|---|---|---|
| 0.6.1 | **4,509** | (4,905) | | | |
| `6782424d` | 6,548 | 7,677 | 8,247 | **7,942** | (8,171) |
| 0.6.1 | 4,678 | **5,025** | (4,905) | | |
| `6782424d` | 5,976 | 8,043 | 8,048 | 8,426 | **8,320** |
| 0.6.1 | 4,291 | **4,963** | (5,322) | | |
| `6782424d` | 5,798 | 7,104 | 7,925 | **8,025** | (7,983) |

That is 1.62 times by the medians, and about 1.5 at the rates that both held. At 140,000 fork's p99 is now 30 to 37 ms, where it was 57 to 70. What gives at 180,000 is ready's, at 223 to 332 ms.

| CPU ms, in the median run | All | Nodes | Mounts | PostgreSQL | Stand-ins |
|---|---|---|---|---|---|
| 0.6.1, at 70,000 | 725 | 338 | 174 | 162 | 50 |
| `6782424d`, at 140,000 | 449 | 227 | 145 | 65 | 11 |
| The target | 333 | | | | |

The 116 ms that are missing would have to come from the nodes and the mounts. [A mount's cost](lean-mounts.md) is two thirds the kernel's, so about 90 ms would stay if its Go were free.
[The nodes'](what-a-call-costs.md) is flat: about 140 ms outside SQL, of which 23 are the scheduler's. Both rise a little with the rate, when the cores are shared.
