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
