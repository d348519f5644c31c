# Where the time goes

## The questions

These were written before any machine was borrowed. One machine cannot answer them: the job needs some 200 cores, and what is asked is how machines wait for each other.

1. How long do 20,000 live, mounted, fair rollouts at 200,000 an hour take, and a burst of 8,192 in five seconds, beside the least that the hardware could need?
2. Do the machines compute, send, write or wait meanwhile, and why are the last ones last?
3. What gives first under more load, and do four times the machines serve four times as much once both are saturated?

In short: the job took 1.04 times what its own pauses allow, but on five to twelve times the CPU that it needs. Machines computed, or queued to. Disks and links were mostly idle.
Three costs grow with the **age** of rollouts, and no short benchmark shows them. The last rollouts were last because they thought longest, and the slowest requests were on the slowest machines.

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

## A hundred servers, on paper

| What grows | Measured | At 100 |
|---|---|---|
| The witness | Three copies' work for a marker | The same for each server |
| The manifest | 90 µs on every node for each call | The same share of each node at the same rate. A burst of 8,192 in 5 s takes a seventh of a core. |
| Main's connections | 14 for each server, at 20 and at 28. Under a quarter had been idle for 20 s, so a timeout would save little. | **1,400.** Each node keeps one for each of five kinds of work, a probe, a keeper's two and its follower's. Sharing the reserves is the next step. |
| Main's CPU | 4.3 cores for 28 hosts, with 1,800 rows a second | About 12 |
| A bulk write on main | Not run here. Each host still reads it from main. | 20 minutes of main's CPU for a million rows, at 12 µs each. **That does not hold.** |

Hosts already seed from each other, but a haul is not built so. It reads main's history in a snapshot that main vouches for, and a peer would have to pass on that snapshot, and hold its own pruning back for the taker.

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

The S3 door's own HTTP is about 9 of its 43, and signatures 4. [Resting between requests](resting-between-requests.md) gained nothing. A profile-guided build has not been tried.
