# Taking the figures of 0.6.0

The performance page had come to mix three releases' figures, and the README quoted 0.4.0's as limits of today's. Those that could be were taken again, and the rest moved to
[0.4.0's page](figures-of-0.4.0.md). [Performance](../docs/performance.md) has the results and the methods. This page has what does not belong there.

## Beside 0.5.0

The main number, with the two commits taking turns on one machine that ran nothing else:

| Commit | Per hour per core, in each run | At | CPU ms at 100,000, in each run that got there: PostgreSQL; nodes; mounts; stand-ins |
|---|---|---|---|
| 0.5.0, `8ebe1a8` | 3,045; none; 4,976 | 20,000; none; 70,000 | 176; 285; 137; 47 |
| `0a3b829` | 4,538; 5,551; 4,868 | 70,000; 100,000; 35,000 | 129–145; 304–342; 171–205; 44–52 |

The figure swings with the rate at which a wait first misses, and the first pair had a busy host. At equal rates, in neighbouring runs, this release does 0.96 to 1.23 times as much:
its mounts and nodes cost more than 0.5.0's, and PostgreSQL less.

## One benchmark for both releases

0.5.0 timed a burst's forks in the process that also ran the clients, and had no fair rollout. So the changes that `5ad023b` made to the benchmark were applied to `8ebe1a8`, with today's scripts. Nothing else of the program changed.

Measured so, the fall in a mounted burst's fork p99, from hundreds of milliseconds to about 50, comes mostly from the method: 0.5.0 shows it too in two runs of three.
Merges and that burst's readiness were slower in 0.6.0 in all three pairs. No profile was taken. The nodes' CPU for each merge, with all else in that run, rose from 256–292 ms to 298–331, and the mount process's for each ready from 1.7–2.0 ms to 2.2–2.6.

0.5.0 also had one run of these, on another machine of the same kind than 0.6.0's, so compare only ratios:

| 0.5.0, as times plain PostgreSQL | |
|---|---|
| pgbench: simple; extended; prepared | 23.7; 2.1; 2.5 |
| A new order, likewise | 8.2; 2.2; 2.7 |
| Migrations: in fresh forks; again | 18–28; 15–38 |

So short transactions gained only in the simple protocol, and migrations little or nothing. A guess that 0.4.0's "10 to 20 times" for migrations had gone stale was wrong.
At `a28dcf6`, on a faster host, a statement of a short transaction took 0.18 to 0.31 ms more than on plain PostgreSQL.

The run of 2,000 rollouts at once was stopped for lack of time after 126 s, loading included, and gave no figure.
