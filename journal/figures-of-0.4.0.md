# The figures of 0.4.0

[Performance](../docs/performance.md) has today's. These were taken on one 32-core machine, at `5747cd5` unless they say otherwise. A *crowded* machine had a load of 50 to 250 from other work, so read
only its ratios, and those to one digit. A lone figure is one run. `DATA` stands for `--rows 1000000 --files 100000 --objects 100000`.

## The main number

Rates climbed through 20,000, 35,000, 50,000, 70,000, 100,000 and 140,000 an hour, by the method in [Performance](../docs/performance.md#rollouts).

| Commit | Run | Highest rate held | Per hour per core | Fork; ready p99, ms | CPU ms: PostgreSQL; nodes; mounts; stand-ins | First rate missed: fork; ready p99 |
|---|---|---|---|---|---|---|
| The [baseline](baseline.md), `a24431d` | 1 | 20,000 | 1,119 | 23; 212 | 1,189; 1,039; 518; 470 | 35,000: 225; 305 |
| | 2 | 35,000 | 1,307 | 17; 138 | 1,087; 872; 465; 330 | 50,000: 51; 289 |
| | 3 | 35,000 | 1,306 | 34; 169 | 1,114; 858; 454; 331 | 50,000: 59; 418 |
| `c3ecb1c` | 1 | 100,000 | 6,040 | 42; 211 | 108; 291; 149; 49 | 140,000: 57; 281 |
| | 2 | 50,000 | 5,733 | 13; 193 | 140; 305; 124; 60 | 70,000: 62; 143 |
| | 3 | 50,000 | 6,159 | 17; 173 | 131; 281; 117; 55 | 70,000: 16; 264 |

That is 4.6 times the baseline at the median. Nodes take half of what remains.

## Bursts

| `tine bench forks DATA`, in this order on one cluster | Fork p50; p99 | Ready p50; p99 |
|---|---|---|
| `--count 8192 --over 5s --ready --mount` | 197; 856 ms | 2.2; 3.4 s |
| `--count 200 --over 4s` | 3.8; 7.2 ms | |
| `--count 8192 --over 5s` | 5.8; 68 ms | |
| The same as a new cluster's first burst, at `5e314b2` | 4.5; 14 ms | |

The mounted burst arrives faster than the machine can ready it, so it queues. [The journal](readiness.md) follows one rollout's steps.
At 0.3.0 its forks had a p99 of 500 ms, and `ready` of 4.1 s.

## Merges

`tine bench merges DATA --count 250 --over 30s` lands standard rollouts at 30,000 an hour, in 66 ms at the median and 142 ms at p99.
Main's writes keep their median. Their p99 goes from 13 to 46 ms for rows, 9 to 50 for files and 10 to 31 for objects.

## Many at once

`tine bench DATA --mount --rollouts 2000 --live 2000 --think 1s`, at `5e314b2`, saturates the machine. It verified 81,974 rollouts an hour with no retry. Fork p99 was 154 ms, and ready p99 1.4 s.

## Larger data

Ten million each of rows, files and objects, with `--median-bytes 100`, load in 294 s. The rows take 1.06 GB. Each run is 384 mounted rollouts at 50,000 an hour, with cold caches in the mounts.

| PostgreSQL | Per hour per core | CPU ms: PostgreSQL; nodes; mounts; stand-ins | Row by key p50; p99 | Ready p99 |
|---|---|---|---|---|
| As it comes, straight after the load | 2,333 | 359; 761; 328; 95 | 0.7; 6 ms | 221 ms |
| Held to a tenth of the rows, by `shared_buffers` and `debug_io_direct=data` | 1,875 | 705; 794; 336; 86 | 1.5; 100 ms | 182 ms |

The load still leaves history that no cut can see, 505 MB of it, for reclaim to delete. A hundred million rows have not been run.
A new row host copies main at 81 to 125 MB/s on a crowded machine.

## Peers

`go run ./test/peers` at `5e314b2`, beside lakeFS `71a45ee`, with 64 clients: three runs on a machine at a load of about 10. Tine keeps three copies and syncs two. lakeFS keeps one, and syncs only its metadata.

| A second | Tine | lakeFS | Ratio |
|---|---|---|---|
| Merges, 16 contending | 115–136 | 15–19 | 7.2–7.8 |
| Branches | 7,585–7,887 | 3,986–4,082 | 1.9 |
| Gets of 8 kB | 25,882–36,271 | 13,534–13,990 | 1.9–2.6 |
| Gets of merged objects | 18,859–20,887 | 10,903–11,781 | 1.6–1.9 |
| Puts of 8 kB | 5,524–6,070 | 5,369–5,468 | 1.0–1.1 |

At 0.2.0 puts were 1.6 times, branches 2.4 and gets 3.2. What slowed them has not been found.

## An agent's work

These are multiples of the plain store's time, side by side on a crowded machine.

| `tine bench commands`, 10,000 files | First `git status` | `grep -r` | `tar -x` | `rm -r` | `git checkout` | `npm ci` |
|---|---|---|---|---|---|---|
| Goal | 3 | 2 | 2 | 2 | 2 | 2 |
| [`--local`](../docs/local-mounts.md) | **4.6** | **4.0** | **5.7** | 1.5 | 1.0 | 0.8 |
| The same, a second after mounting | 1.9 | **2.4** | | | | |
| The default mount, with 3,000 files | **4.6** | 7.5 | 174 | 123 | 44 | 2.9 |

The default mount later came to answer every listing itself, which that row does not include: a warm `find` takes about 0.17 ms a directory, seven times what the kernel's cache did.

| `tine bench queries`, in a fork where it and main have each written one row in 200 | Goal | Times main |
|---|---|---|
| The 22 shapes of TPC-H, together | 1.5 | 1.4; 1.1 in a fresh fork |
| The worst of them | 3 | **4.6**; three are over 3 |
| Searches | 3 | 1.1–**4.6** |
| Bulk updates and backfills | 3 | 2.1–2.9 |
| A cascade | 3 | **8–14** |
| After main has rewritten the table: `max(id)`; `count(*)` | 3 | 1.1; **9** |
| A lookup by an index that the branch added | 3 | 4–10 ms, against main's **0.3–0.5** |
| `TRUNCATE` of 2 million rows; a later read | Milliseconds | 9 ms; 1.5 ms. On main, with a fork alive, 0.1 s |

The planner's constants were chosen on these same queries, so others may fare worse.

| Migrations | Goal | Times plain |
|---|---|---|
| `tine bench migrations`; eight at once | 2 | **11–20**; **10** |
| django-allauth's migrations and tests, in 16 siblings | 1.5 | **2.4**, or 4 against a quieter plain run |
| Tryton's set-up, timed apart | 1.5 | **23** |

A synced 4 KiB write to a sparse file of 8 GiB takes 1.6 times as long after 10,000 scattered edits, and 2.7 times after 20,000.
The journal says what limits [commands](local-mounts.md), [queries](large-queries.md), [migrations](migrations.md) and [edits](patches.md).
