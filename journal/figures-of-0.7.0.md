# Taking the figures of 0.7.0

[Performance](../docs/performance.md) has the results and the methods. This page has the runs that are not there, and what went wrong. [Where the time goes](where-the-time-goes.md#on-one-machine-after-the-tail-and-the-leaner-mounts) has the main number on two earlier builds.

There were three sittings, each on a fresh machine of 32 cores. *Stolen* is how long its cores, together, waited for their host.

## The first: the fair rollout, at `e6045349`

| In order | Stolen, s | CPU ms | PostgreSQL | Nodes | SeaweedFS | Relay | Mounts |
|---|---|---|---|---|---|---|---|
| 0.6.1 | 79 | 2,259 | 724 | 937 | 221 | 106 | 264 |
| 0.7.0 | 61 | 1,648 | 467 | 644 | 236 | 121 | 174 |
| 0.6.1 | 19 | 2,214 | 726 | 920 | 220 | 108 | 234 |
| 0.7.0 | 42 | 1,571 | 444 | 615 | 231 | 113 | 163 |
| 0.6.1 | 126 | 2,247 | 740 | 921 | 225 | 111 | 243 |
| 0.7.0 | 665 | 1,681 | 467 | 664 | 252 | 119 | 172 |

No call was repeated. PostgreSQL, the nodes and the mounts each fell by about a third. SeaweedFS and the relay rose by 5 to 14% in every pair, and are now over a fifth of the whole. The target needs another 300 ms.
Ready's median fell and its p99 rose, in every pair. No profile was taken of either.

Forks and merges followed the first three of those runs, until time ran short. The first pair is the first in the manual's table. The third run, of 0.6.1, has no partner and is left out there. It was 0.6.1's best mounted burst:

| Calm fork p50 | Burst p99 | Mounted: fork p99; ready p50; p99 | Merge p50; p99 | Main's rows p99, without and with merges |
|---|---|---|---|---|
| 4.9 ms | 16 | 37; 2,900; 4,031 | 164; 338 | 21, 157 |

## The second: forks, SQL and commands, at `1b6a06ed`

| In order | Then | Stolen, s | Servers' CPU ms for a merge; for a ready |
|---|---|---|---|
| 0.6.1 | | 77 | 796; 15.7 |
| 0.7.0 | The agent's rollout | 3,285 | 498; 11.1 |
| 0.6.1 | | 127 | 698; 14.7 |
| 0.7.0 | Checkpoints, transactions, commands | 4 | 511; 11.8 |
| 0.6.1 | | 39 | 612; 12.6 |
| 0.7.0 | Single statements, large queries | 790 | 658; 20.5 |

- **`scripts/bench-agent` did not finish.** It was stopped at a limit of 740 s, in the last of its three timed rounds, and it prints only at its end. The outputs of the rounds before were equal. The host was at its busiest, so the run does not show whether Tine was slow.
- `tine bench queries` was stopped after 41 s, when the sitting's time ended. `tine bench migrations` and commands in a default mount were not begun.
- In the last mounted burst ready took 33 s at the median, 16 times as long as in the run before, though its CPU was only 1.7 times as much. Even calm forks took twice as long in that run, which points at the host. Whether the queue also feeds itself on a slow machine was not tried.
- Two statements look worse than in 0.6.0, in one run that had no partner. A unique index after a backfill, with its first lookup, went from 1.3 s to 2.2 s, and from 7.0 to 9.5 times plain PostgreSQL's. A bulk `DELETE` went from 26 to 40 times. Neither was traced.

## The third: the main number, at `d5cd1092`

| In order | Stolen, s | Result | Fork and ready p99, ms: at 50,000 | 70,000 | 100,000 | 140,000 |
|---|---|---|---|---|---|---|
| 0.6.1 | 78 | 4,668 | 26, 189 | 27, 162 | **68**, 207 | |
| 0.7.0 | 4 | 8,816 | 19, 127 | 17, 87 | 18, 118 | 35, 146 |
| 0.6.1 | 12 | 5,479 | 27, 133 | 49, 101 | 34, 136 | **53, 305** |
| 0.7.0 | 6 | 8,802 | 18, 154 | 14, 110 | 21, 106 | 24, 129 |
| 0.6.1 | 279 | 4,857 | 26, 166 | 30, 165 | 43, **305** | |
| 0.7.0 | 649 | 7,330 | 32, 169 | 38, 165 | 33, 202 | **71, 340** |

The medians differ by 1.81 times. The host was calmer in 0.7.0's median run than in 0.6.1's, and the calmest pair differs by 1.61. The target of 333 ms is 76 below the median run's 409.

`scripts/bench-agent --rounds 1` then had the 303 s that were left, and was stopped in its timed round. The outputs of the round that warms the caches were equal. Allow it a quarter of an hour.

## What was left out

The baseline was not run again, since its code has not changed. lakeFS was not built. Loading and running a hundred million rows did not fit in the time.
The agent's rollout has only its own application, to which Tine has been tuned.
