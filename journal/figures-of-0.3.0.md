# The figures of 0.3.0

This is the performance page as it stood at 0.3.0. [Performance](../docs/performance.md) has today's figures.

Figures come from [`tine bench`](../docs/bench.md) at commit `1680748`, against a new `tine dev` cluster with PostgreSQL 18, unless they say otherwise.
Three nodes, the database, the stand-ins, the mounts and the clients share one disk and one 32-core AMD EPYC virtual machine, which ran nothing else
but had neighbours on its host. A range is over three runs, and a lone figure is one run. No run had a mismatch or a failure.
`DATA` stands for `--rows 1000000 --files 100000 --objects 100000`.

## Targets

| | Target | Measured | Outcome |
|---|---|---|---|
| [Rollouts per hour per core](#rollouts), while the waits hold | 6,250 (576 ms of CPU each) | 3,408 (1,056 ms); range 3,343–3,931 | Missed: 1.8 times the CPU |
| Fork when calm, p50: `tine bench forks --count 200 --over 4s` | 5 ms | 4.1 ms (p99 14 ms) | Met |
| Fork in a burst, p99: `tine bench forks --count 8192 --over 5s` | 50 ms | 13 ms (p50 5.3 ms) | Met |
| The same with `--ready --mount`: the fork, p99 | 50 ms | 500 ms (p50 219 ms) | Missed 10 times over |
| The same: until ready, p99 | 250 ms | 4.1 s (p50 2.9 s) | Missed 17 times over |
| [A query in a fork](#queries), against main | 3× at worst; 1.5× at the median | 4.7×; 1.3× | The worst missed by 1.6 times |
| [Live at once](#many-at-once), each mounted | 20,000 | 2,000 on one machine | Not run at full size |

The mounted burst arrives at 1,640 rollouts a second and this machine readies about 1,000, so they queue. Each costs the servers 11.4 ms of CPU,
7.0 of it in the nodes. One earlier run, at `5a61554`, did better and also missed: fork p99 367 ms, ready p50 1.5 s and p99 2.1 s.
Whether the code or the machine made that difference has not been established.

## Rollouts

```sh
tine bench load DATA    # then wait 15 s
tine bench DATA --mount --rate RATE --burst 32 --live 4096 --think 500ms --rollouts N    # N is half a minute's arrivals
```

The rate climbs through 35,000, 50,000, 70,000 and 100,000 an hour. The figure is that of the last rate at which fork p99 stays under 50 ms
and ready p99 under 250 ms. These runs began at 35,000 for 0.2.0 and at 50,000 for this commit, not at the usual 20,000.
The two commits alternated on one machine, with new data for each run.

| Commit | Run | Highest rate held | Per hour per core | Fork; ready p99, ms | CPU ms: PostgreSQL; nodes; mounts; stand-ins | First rate missed: fork; ready p99 |
|---|---|---|---|---|---|---|
| 0.2.0, `b740f6c` | 1 | None | | | | 35,000: 45; 266 |
| | 2 | 50,000 | 2,363 | 29; 207 | 560; 468; 392; 104 | 70,000: 63; 362 |
| | 3 | 50,000 | 2,317 | 38; 172 | 563; 479; 407; 104 | 70,000: 51; 256 |
| `1680748` | 1 | 50,000 | 3,343 | 27; 217 | 400; 418; 181; 78 | 70,000: 98; 594 |
| | 2 | 50,000 | 3,408 | 20; 224 | 393; 413; 173; 78 | 70,000: 49; 303 |
| | 3 | 70,000 | 3,931 | 20; 117 | 329; 360; 159; 67 | 100,000: 73; 352 |

That is 1.46 times 0.2.0 at the median. Nodes and PostgreSQL each take nearly two fifths of what remains, and together exceed the target.
The tail of `ready` stops the climb, and a lower rate costs more for each rollout.

- The benchmark changed between the commits (`69e32d1`): each mount now tries its branch's nearest node first, as `tine mount` does. At 0.2.0 all used one node. Part of the gain is that.
- The relay that `tine env` uses for nodes on other machines is not in the benchmark's path. It would add [about 180 ms](dead-machines.md) for a rollout, on the clients' machine.
- Merges keep main's history for 24 hours by default, so less is reclaimed during a run than at 0.2.0.
- The [baseline](baseline.md), `a24431d`, was not run again. Earlier, on a like machine, it gave 1,010–1,238 and `b740f6c` gave 2,442–2,831.
- One run at `5a61554` held 70,000 an hour at 4,027, and missed at 100,000.
- This release's correctness fixes cost nothing measurable. At 35,000 an hour, `b740f6c` gave 2,030–2,168 and `e555bbc` 2,163–2,266, with PostgreSQL at 610–641 and 603–639 ms.

### Many at once

`tine bench DATA --mount --rollouts 2000 --live 2000 --think 1s` saturates the machine. It verified 59,278 rollouts an hour, at 940 ms of CPU each,
with no retry. The waits do not hold: fork p99 was 245 ms, ready p99 2.5 s, and a row by key 31 ms at the median. Its 28 merges took 0.44 s at the median
and 1.2 s at worst. Main's row writers ran a second behind.

## Queries

`tine bench queries`: 300,000 orders, medians of five rounds. The written fork, and main, have each changed one row in 200.

| Query | Main, ms | Fresh fork, × main | Written fork, × main |
|---|---|---|---|
| `EXISTS` | 41 | 1.20 | 4.36 |
| `NOT EXISTS` | 42 | 0.99 | 1.69 |
| Outer join | 203 | 0.86 | 0.64 |
| Correlated average | 160 | 1.45 | 0.68 |
| `IN` with `HAVING` | 339 | 0.86 | 2.58 |
| Common table | 57 | 1.23 | 1.31 |
| Window | 508 | 0.85 | 0.49 |
| Keyless table, grouped | 115 | 0.82 | 1.38 |
| Keyless table, first page | 0.51 | 2.37 | 4.73 |
| First page | 0.47 | 0.49 | 0.42 |

The other nine take 52–630 ms in main and 1–7 ms in a fork. That is too fast for a scan: the rounds repeat each query, so these are presumably
[kept answers](kept-answers.md), and say nothing of a first run. The median among the targets leaves them out.
An [earlier run](large-queries.md) of all 19, on an overloaded machine, had a worst of 6.0 times main, so the miss may be larger. The slowest there were joins that main
drives from a few rows through an index.
