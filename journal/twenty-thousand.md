# Twenty thousand rollouts on separate machines

## The questions

These were written before any machine was borrowed. One machine of 32 cores cannot answer them: 200,000 fair rollouts an hour at 2.3 s each need 128 cores before
the clients are counted, and a process that is killed closes its connections, which a dead machine does not.

1. Do 20,000 mounted fair rollouts, arriving at 200,000 an hour, get right answers and keep their waits, while main takes 2,000 rows a second, a migration and a bulk update? On how many cores, and in how much memory?
2. What does each wait do when a machine of each kind is destroyed at that load?
3. Do four times the machines serve 3.5 times the rollouts? If not, which cost of a rollout grows with the cluster?

[Performance](../docs/performance.md#several-machines) has the layout and the tables. In short: every answer was right, the load needs 32 servers, the waits are missed, and four times the machines served 2.4 times the rollouts.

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
