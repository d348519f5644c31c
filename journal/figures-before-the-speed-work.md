# The figures of 0.6.0 before its speed work

They were taken once the known wrong answers had been fixed, by [the manual's methods](../docs/performance.md).

## The main number

| Commit | Per hour per core, in each run | At | CPU ms at the median: PostgreSQL; nodes; mounts; stand-ins |
|---|---|---|---|
| 0.5.0, `8ebe1a8` | 4,934; 5,604; 5,720 | 70,000; 100,000; 100,000 | 173; 284; 139; 46 |
| `8e7c6cb` | 5,661; 5,667; 5,453 | 100,000 | 169; 287; 136; 44 |

The two do not differ beyond [the noise](cost-of-the-fixes.md#the-fixes-of-060).

The fair rollout cost 2,414 ms at `abdf8dd`: PostgreSQL 954, nodes 685, SeaweedFS 386, relay 209, mounts 175.
After the first speed work the nodes took 1,050. That was not profiled. [Young blobs](young-blobs.md) and [composed binary answers](real-clients.md) both move work there.

## The agent's rollout

[`scripts/bench-agent`](../docs/bench.md#the-agents-rollout) at `abdf8dd`, on a quiet machine, with 16 siblings and local mounts. These are medians of three rounds, in which private copies took 42.6 to 46.5 s and Tine 60.1 to 64.7.

| Seconds | Slowest sibling: copies | Tine | Servers' CPU for each: copies | Tine |
|---|---|---|---|---|
| Ready | 1.19 | 0.35 | 0.16 | 0.05 |
| First `git status` | 2.39 | 7.81 | 0.01 | 2.86 |
| `rg` | 0.81 | 5.63 | 0.00 | 3.93 |
| Edit and build | 4.69 | 8.56 | 0.07 | 3.28 |
| Migration and backfill | 3.30 | 4.92 | 0.78 | 2.86 |
| Queries | 0.68 | 1.73 | 0.02 | 0.52 |
| Tests | 4.63 | 13.21 | 1.58 | 8.91 |
| Uploads | 0.74 | 1.29 | 0.08 | 0.47 |
| A wrong turn | 1.02 | 2.33 | 0.06 | 1.22 |
| Looking again, after the step back | 3.76 | 7.80 | 0.26 | 4.42 |
| Commit | 2.90 | 1.20 | 0.01 | 0.50 |
| **All of those** | **26.2** | **55.5** | **3.07** | **29.0** |
| Seven checkpoints | 13.85 | 4.55 | 1.44 | 2.96 |
| The step back | 3.94 | 1.29 | 0.30 | 0.12 |
| **With those** | **44.4** | **61.2** | **4.77** | **32.1** |

The programs themselves took 26 s of CPU on copies and 28 on Tine, so sixteen siblings fill the machine on both sides.

## Short transactions

`scripts/bench-transactions 150` at `abdf8dd`, on a quiet machine: one client in a fresh fork, as the median of three. The target is 0.5 ms more for a statement.

| Transaction | Protocol | Plain, ms | Fork, ms | Ratio | More for a statement, ms |
|---|---|---|---|---|---|
| pgbench | simple | 0.95 | 27.92 | 29.2 | 3.85 |
| pgbench | extended | 1.22 | 3.03 | 2.5 | 0.26 |
| pgbench | prepared | 0.90 | 3.15 | 3.5 | 0.32 |
| new-order | simple | 7.53 | 79.36 | 10.5 | 1.56 |
| new-order | extended | 5.13 | 12.72 | 2.5 | 0.17 |
| new-order | prepared | 5.09 | 18.29 | 3.6 | 0.29 |
