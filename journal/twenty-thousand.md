# Twenty thousand rollouts on separate machines

## The questions

These were written before any machine was borrowed. One machine of 32 cores cannot answer them: 200,000 fair rollouts an hour at 2.3 s each need 128 cores before
the clients are counted, and a process that is killed closes its connections, which a dead machine does not.

1. Do 20,000 mounted fair rollouts, arriving at 200,000 an hour, get right answers and keep their waits, while main takes 2,000 rows a second, a migration and a bulk update? On how many cores, and in how much memory?
2. What does each wait do when a machine of each kind is destroyed at that load?
3. Do four times the machines serve 3.5 times the rollouts? If not, which cost of a rollout grows with the cluster?

[Performance](../docs/performance.md#several-machines) has the layout, and the tables are [below](#the-tables-of-those-runs). In short: every answer was right, the load needs 32 servers, the waits are missed, and four times the machines served 2.4 times the rollouts.

## Counting on one machine

`tine dev` with as many row hosts and shards as nodes, in a network namespace of its own, at a load of 350. Each size ran 16 unmounted fair rollouts for each node, on 20,000 rows. A rollout's figures
are what is left after taking away the idle rate for as long as the run lasted, so they are rough.

| | 3 nodes | 12 nodes |
|---|---|---|
| TCP segments for a rollout | 9,800 | 10,100 |
| Nodes' CPU for it; row hosts', ms | 450; 440 | 440; 500 |
| Idle, for each node and second: segments; the node's CPU, ms; commits on its host | 180; 33; 31 | 315; 41; 103 |

So a rollout's own work hardly grows. The idle commits grow as the square. They are probably each node's pings of each host that it has lately used, and were left alone.
What did grow was unevenness, of which three causes were found. None can show on three nodes that share a machine.

| Cause | Before | After |
|---|---|---|
| Leadership passed only among a shard's voters (`888f638c`) | Three founders, grown to 12 nodes with 12 shards: two led two shards, and two none. At 48, four and four. So the busiest had twice its share of files and objects. | No node leads two more than another. |
| With more nodes than shards, doors were dealt among the node that took the fork and the next two (`6f25c656`) | Three nodes in `TINE_URL` sent all files and objects to as few as five. | All nodes take turns. |
| The stand-in database was founded by the address that sorts first (`d05975a5`) | In the first trial, on three servers, one had all three primaries: 5.9 busy cores, against 2.4 and 2.8. | The first that is listed founds it. The later runs got the same effect by how they spelled the addresses. |

These gains are counts. None was timed by itself, and it is not known which of them [the earlier runs](scaling-out.md) met. With all three, 32 servers were within 7% of their mean.

## Four times the machines

The load was even, and the ratio still fell to 2.4. Two things show in the samples.

- For the first 30 s the twenty served 3.8 times as much as the five. But a group holds its place until its slowest rollout ends, and from then on only 950 to 1,500 of 1,920 places were working, against 350 to 480 of 480.
  Three of the twenty had over two cores taken by their neighbours. Hosts and shards get equal turns however slow they are, so the slowest machines gather the rollouts.
- Every process cost more for a rollout among twenty: the node 1.3 times, PostgreSQL 1.4, the stand-ins 1.4, and even the benchmark's own client 1.14. So some of it is the processors, and some is fixed work spread over fewer rollouts.

The two were not told apart. Neither run filled its processors, so this compares equal numbers of clients, and not capacities. Giving a slow host fewer turns is the next thing to try.

## Twenty thousand

Each of eleven clients ran `tine bench --fair --mount --rows 10000000 --files 100000 --objects 100000 --rate 18240 --burst 16 --think 17.5s --sample 10s`, or 17 s in the second run. A twelfth, at 5,000 an hour, was there to be destroyed.
Main's eight writers wait for each reply, and reached only 700 to 1,500 rows a second at the peak, so pgbench added 1,200 to 1,400 on another table. "Served" is counted from file reads, of which a rollout has 400.

**Twenty servers were a wrong guess.** It came from 1.8 s for a rollout that never thinks. One that lives for six minutes cost 2.3 s among 20 and 2.9 among 32.

| CPU ms for a rollout | Node | Row host | Its standbys | Stand-ins, with the database's gate | Tunnel | Whole server | Mounts | Relay |
|---|---|---|---|---|---|---|---|---|
| 20, no thinking | 455 | 517 | 108 | 289 | 199 | 1,837 | 176 | 89 |
| 20, mounts' default budget | 1,007 | 726 | 86 | 266 | 239 | 2,806 | 768 | 105 |
| 20, 16 GB for mounts | 634 | 737 | 82 | 250 | 192 | 2,271 | 283 | 101 |
| 32, the same | 738 | 908 | 132 | 393 | 300 | 2,944 | 291 | 105 |

**The mounts' budget ended the first run.** At about 1,100 mounts a process reached its 2 GB. To forget files a mount gives back its lease, and with it every listing. Each lookup of a directory then lists it again, to count its links.
A node answered 2,800 listings a second, which was 27% of its CPU. With 16 GB it still answered 1,200. The listings that siblings share are capped at 500,000 entries whatever the budget, which may be why. Neither was changed.

**In the second run, a failure spread.** The cluster was already rationing forks, and main was building an index, when a server was destroyed. The machine that took over its row host was then saturated.
After 27 s, 12 of the 19 nodes stood aside for some seconds, for want of the file tree. The probe of a set of stand-ins needs all but one to answer, so one dead and one slow are probably enough.
Main's primary was destroyed 44 s after the server. Work fell to under a third, and rows waited up to 42 s. No answer was wrong. It is not fixed, and no node stood aside among 32.

**An index on main ended about 1,200 open transactions on the hosts**, in the first run, two to four seconds after `CREATE INDEX CONCURRENTLY` had returned. They got `57P01` for holding up a schema change, and were repeated.
Which lock the hosts wanted was not traced.

**Among 32, some statements waited 40 s after a server's loss, and others 80 s.** The second lot began waiting before main's primary was destroyed. The node that took over logged the most slow requests, and
a host was still behind with the bulk update 30 s after that had committed. The cause was not traced. The faults were 22 and 60 s apart, which was too close to tell them apart.

After the last run, 16 more rollouts and their audit of main passed on the new primary. Forks from before and after the bulk update had the right sums.

## A migration that did not end

`ALTER COLUMN TYPE` on a million rows took 8 and 9 s in the first two runs. In the third it held its lock for 121 s, with a core busy and no merge landing, until it was cancelled.
It copies the table into its history, and looks each key up there. That history had been vacuumed while empty, so the plan was a scan, of a table that the statement itself was filling.
The function for partitions already forbade scans, but the one that it calls, which a change of type calls directly, did not. With 3,000 rows that is 3,000 scans. The cure is to forbid them there too.

## What it cost

298 core-hours: 8 for the trials, 137 for twenty servers and 153 for five and thirty-two. A third of that went on loading rows and seeding hosts, which took seven minutes each time. No run of 20,000 was left to drain.

## The tables of those runs

### The job, at `6f25c656`

Rollouts arrived at 205,000 an hour, and lived about six minutes each. These figures are from before any failure.

| Servers | Mount process's budget | Most live | Served an hour | Busy cores: servers; clients; main | Outcome |
|---|---|---|---|---|---|
| 20 | 2 GB, the default | 22,524 | 158,000 | 123; 72; 4 | Overloaded. Mounts forgot their listings. |
| 20 | 16 GB | 20,584 | 183,000 | 116; 52; 4 | Overloaded. New forks were rationed. |
| 32 | 16 GB | 20,962 | 194,000 | 159; 57; 6 | Nothing was refused. Main took 2,500 to 2,900 rows a second. |

On 32, a node used at most 1.6 GB, a server 12.8, a mount process with 1,900 mounts 14.7 and main's machine 5.4. A row host had up to 290 processes, and main 471.
That run went on as follows. Each cell is the p99 of the worst ten seconds, in ms. Each column includes what was left of the one before.

| | Calm | Main changes a type | It updates a million rows; a client is destroyed | A server is destroyed | Main's primary is destroyed |
|---|---|---|---|---|---|
| Fork | 173 | 172 | 1,310 | 29,229 | 5,636 |
| Ready | 2,637 | 2,129 | 3,293 | 29,622 | 89,128 |
| Row by key | 85 | 86 | 385 | 237 | 209 |
| Row insert | 155 | 168 | 4,653 | 1,802 | 6,225 |
| Commit | 102 | 96 | 741 | 733 | 344 |
| File read; write | 147; 261 | 117; 238 | 121; 450 | 220; 581 | 145; 831 |
| Object get; put | 83; 153 | 89; 133 | 161; 380 | 190; 466 | 174; 532 |
| Merge | 2,359 | None landed | 127,926 | 2,555 | 9,502 |
| Discard | 228 | 257 | 1,138 | 2,228 | 2,523 |
| Longest wait, s: rows; files; objects | 1.4; 1.2; 0.6 | 1.0; 0.7; 0.8 | 7.3; 2.2; 2.0 | 40; 6.1; 4.1 | 80; 5.5; 3.0 |

- The targets for fork and ready are missed even when calm, and those for a failure by up to eight times. Each database had a new primary within seven seconds.
- The change of type met [a slow plan](#a-migration-that-did-not-end), and was cancelled after two minutes. On 20 servers it took eight seconds.
- No rollout on a surviving client failed. Forks were rationed from the bulk update until about 20 s after the server's loss. Nine were refused for 30 s and given up, which is up to 144 rollouts of 39,000.
- The run was stopped with 22,664 rollouts ended, and the rest checked as far as they had got.

### Five servers and twenty

`--think 10ms`, with at most 96 rollouts live for each server, over the last minute of 100 s:

| Servers | Rollouts an hour | Busy cores of each | Servers' CPU for a rollout | Row by key p50; p99 | Ready p99 | Merge p50 |
|---|---|---|---|---|---|---|
| 5 | 72,100 | 5.0–5.5 | 1.3 s | 6.0; 64 ms | 1.0 s | 0.7 s |
| 20 | 175,600 | 4.0–5.0 | 1.8 s | 5.3; 88 ms | 1.9 s | 0.9 s |

That is 2.4 times, against a target of 3.5. The twenty lost three times as much of each core to their neighbours.

## For the release of 0.7.0

These were written before the machines were borrowed. [The runs in between](where-the-time-goes.md) had no drafts, no CPU profile in the build, and a relay that forgot doors.
One machine has neither the cores nor a machine to lose.

1. What do 20 servers serve of 200,000 mounted fair rollouts an hour, with 20,000 live, and how long do fork and ready take?
2. At that peak, what does the loss of a server cost, and then that of main's primary? Does the collapse return, now that two of its three causes are mended?
3. Do 20 servers serve 3.5 times what five do, both saturated?

**They serve it, but not with the waits. The collapse did not return, and rows still miss their bound. No.** [Performance](../docs/performance.md#several-machines) has the tables of the two jobs, A and B.
Both drained, with 34,176 rollouts each, no wrong answer, no failure and no refused group. Calls were repeated 617 and 2,350 times. It took 488 core-hours, of which some 60 went on waiting for one build.

### What A showed, and what was done

A's lost server had been slow, and so had half a share. The mends were timed only together, in B, whose lost server had a whole one. So each is judged by a count or a wait that is its own.

| Seen in A | Cause | Now | In B |
|---|---|---|---|
| From 60 to 95 s after the loss, 46 calls to files and objects waited up to 33 s. | Six nodes had each been given a copy of a shard in place of the lost one. A call that any copy may answer used the node's own, which was empty and then far behind. On one machine a shard is sent too quickly to show it. | Such a call passes over an empty copy, and turns to the leader after 0.5 s. | 2.6 s at most, while sending took up to 96 s |
| 31% of groups were split over two hosts. Their first statement took 237 ms at the median, against 69. | A fork of main is one turn, and its 16 children come a second later. The host that was furthest behind took several such forks in a row, and had no room for their children. | Of the hosts that are under 16 turns ahead, the one that has waited longest takes it. | 7% |
| Siblings were scattered by the loss, each with a mirror of its parent and a cold door. This was read in the code, and not counted. | A family's destination was noted when a move ended, and the first 200 all began at once. With three survivors that hardly mattered. | The manifest prefers the destination of a sibling that is on its way. | The first 256 moves had 68 parents, and needed 69 mirrors of them. |
| Eighteen batches queued for a sender's connections, and six moves for the login of a witness's. | A copy kept its sender's connection while it wrote each table at the receiver. | It holds back up to 1 MB, so a light copy has freed the connection by then. The witness's is opened during the promotion. | Not measured alone |
| In the two minutes after the loss, 14 of 395 groups' forks took 1.2 s. | The client tried the dead node again every 5 s, with a real call. | In Go and Python, a node that has failed must first pass a check. | None of 385 |

A simulation of placement chose the 16. With 20 hosts, 3.5 groups a second and 1.2 s of preparing, 35% of groups were split before. Bounds of 8, 16, 24 and 32 turns gave 2%, 0%, 3% and 17%, and the hosts stayed within 3% of even.
It does not help when hundreds of groups are prepared at once: 23% were split in a saturated run.

### Where a move's time goes

B logged each step. The promotion took 3.2 s, and the first 256 moves began 3.5 to 4 s after the loss.

| Ms since it began | First cut | Begun | Copied once | Held | Carried | Copied again | Fenced | Decided |
|---|---|---|---|---|---|---|---|---|
| The first 256: median | 377 | 502 | 1,113 | 1,274 | 1,401 | 1,676 | 1,940 | 2,092 |
| The slowest of them | 679 | 873 | 2,431 | 2,972 | 3,529 | 4,569 | 5,231 | 5,328 |
| 30 s later: median | 73 | 97 | 310 | 387 | 471 | 612 | 761 | 784 |

Settling adds about 0.4 s, and then the new door is cold. So the median is at the bound, and the rest is over it. The slowest moves went to the slowest host, and those past 256 waited 2 s for a seat.
The mover's machine was 96% busy. To try, in order: copy a light branch once, under the hold; more seats; and a mover for each destination.
Serving on the heir first deserves another look too. With drafts a host's PostgreSQL takes about one core of eight, which the heir now has.

### What is left: the slowest machine

Both long waits that remain are of one machine that cannot carry its share. It is passed over for new branches, and keeps those that it has.

- **In B,** one server had been 85% busy where the median was 65%. After the loss it took 64 of the first moves and a shard's copy, and stayed at 96%. Its node went from 1.6 cores to 3.7 while it answered half as many statements, with 1.9 GB resident.
  That looks like the collector at the heap's limit, but no profile was taken then. It fell 4 s behind the manifest and turned its clients away. Their rows waited 17 to 24 s, and its host's backends rose from 190 to 380.
- **In the second saturated pair,** neighbours took 60% of one server. Its host twice failed its probes, it had up to 431 backends, and rows there waited up to 81 s. Near the end the valve rationed forks for that host's queue, since it does not count the idle nodes.
  That pair had 6 GiB for each node, so memory alone is no cure. The job was to be run with it next, and was not, since three servers were then too slow to compare.

No bound on all doors' backends was built. The 1,276 of the earlier run did not recur, and 431 is about twice the usual. What both cases need is to move branches off a host that stays strained, as off a lodger.

### Five servers and twenty, again

| Live for each server | Build | 5 servers, an hour | 20 servers | Neighbours' share of the worst server of each |
|---|---|---|---|---|
| 125 | A | 57,600; 34,500; 52,000 | | 13%; 61%; 43% |
| 250 | B | 70,900 | 212,100 | 28%; 25% |
| 256, with a client for each server, and 6 GiB | B | 84,500 | 156,800 | 12%; 60% |

At 125 the five were not saturated. In the second line the clients were as busy as the servers, and a rollout cost the servers 1.2 s among five and 1.7 among twenty. In the third, the twenty served 200,000 to 269,000 until the first rollouts had ended, and then waited for the slowest.
The ratio is 3.0 and 1.9. These machines differ too much to say what equal ones would give.
