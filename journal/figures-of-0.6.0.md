# The figures of 0.6.0

This is the performance page as it stood at 0.6.0, and then [how its figures were taken](#beside-050). [Performance](../docs/performance.md) has today's.

Every figure here is of 0.6.0, at the commit that its section names. [The benchmark](../docs/bench.md) describes the workloads. Except on [several machines](#several-machines), three nodes, PostgreSQL 18,
the other stores, the mounts and the clients share one disk and one 32-core AMD EPYC virtual machine. It ran nothing else, but had neighbours on its host. Versions that are compared took turns on it, with new data for each run.
No run had a wrong answer. `DATA` stands for `--rows 1000000 --files 100000 --objects 100000`.

## Targets

| | Target | Outcome |
|---|---|---|
| [Rollouts an hour for each core](#rollouts), while the waits hold | 10,000 | Missed by nearly half |
| [The fair rollout](#the-fair-rollout)'s CPU | Half of 0.5.0's | Missed |
| [The agent's rollout](#the-agents-rollout), against private copies: time; servers' CPU | 1.5×; 3× | Met |
| [A statement of a short transaction](#short-transactions), against plain PostgreSQL | 0.5 ms more | Met |
| [Other statements](#single-statements); loads and backfills | 3×; 2× | Most missed, some by far |
| [Large queries](#large-queries), against main: overall; the worst | 1.5×; 3× | Just met; missed |
| [Migrations](#migrations) in a fork | 1.5× | Missed about 13 times over |
| [Commands](#commands) in a fresh local mount, against a disk | 1.5× to 6× | One of six met |
| [Fork](#forks-and-merges): when calm, p50; in a mounted burst, p99 | 5 ms; 50 ms | Each met in two runs of three |
| Ready in that burst, p99 | 250 ms | Missed 25 times over |
| Merge at 30,000 an hour, p99; main's writes meanwhile | 1 s; 2× | Met; missed, at 3× to 22× |
| [Live at once](#twenty-thousand-at-once), each mounted | 20,000 | Met, but not with the waits |
| [Sustained](#twenty-thousand-at-once) | 200,000 an hour on 64 cores | Missed four times over, for each core |
| [A machine is destroyed](#twenty-thousand-at-once): rollouts that fail; the wait for rows | 0.1%; 10 s | Both missed, counting forks that were refused |
| [Four times the machines](#four-times-the-machines) | 3.5× the rollouts | Missed |

## Rollouts

```sh
tine bench load DATA    # then wait 15 s
tine bench DATA --mount --rate RATE --burst 32 --live 4096 --think 500ms --rollouts N    # N is half a minute's arrivals
```

The rate climbs until a wait is missed: fork p99 must stay under 50 ms, and ready p99 under 250 ms. Each line is one run, in verified rollouts an hour for each core, counting every process of Tine and the stores.
Its result, in bold, is at the last rate that held. A figure in brackets missed a wait. 0.6.0 is `ea52606`, and the [baseline](baseline.md) is `a24431d`, the first commit that did the whole job.

| Arrivals an hour | 20,000 | 35,000 | 50,000 | 70,000 | 100,000 | 140,000 |
|---|---|---|---|---|---|---|
| 0.6.0 | 3,891 | 4,606 | 4,975 | 5,381 | **5,652** | (5,694) |
| 0.6.0 | 3,846 | 4,375 | 5,156 | 5,081 | **5,421** | (5,819) |
| 0.6.0 | **3,635** | (4,336) | | | | |
| Baseline | 1,274 | **1,297** | (1,102) | | | |
| Baseline | 1,170 | **1,350** | (1,312) | | | |
| Baseline | **1,091** | (1,225) | | | | |

The median run of each spent its CPU as follows.

| CPU ms for each rollout | All | PostgreSQL | Nodes | Mounts | Stand-ins | Fork p99 | Ready p99 |
|---|---|---|---|---|---|---|---|
| 0.6.0 | 664 | 130 | 314 | 174 | 45 | 47 ms | 197 ms |
| Baseline | 2,776 | 1,086 | 877 | 473 | 340 | 22 ms | 145 ms |

- That is 4.2 times the baseline's rollouts at the median, and 3.3 times at the rates that both held. It is [no clear gain on 0.5.0](#beside-050).
- The result swings with the rate at which a wait is first missed. The third run stopped at a ready p99 of 383 ms, for no known cause.
- A node [composes answers](composed-answers.md) from rows that it holds, and this data fits in its memory. Larger data costs more.
- The relay that `tine env` uses for nodes on other machines is not in this path. The fair rollout counts it.

## The fair rollout

[`scripts/bench-fair`](../docs/bench.md#the-fair-rollout), three times each. `55f19bc` has the benchmark and none of this release's speed work, so it stands in for 0.5.0. The parts are medians.

| CPU ms for each rollout | All, in each run | PostgreSQL | Nodes | SeaweedFS | Relay | Mounts | Fork p99 | Ready p99 |
|---|---|---|---|---|---|---|---|---|
| `55f19bc` | 2,838; 2,766; 2,748 | 992 | 778 | 473 | 311 | 206 | 48 ms | 387 ms |
| `2cf309f` | 2,091; 2,871; 2,087 | 657 | 881 | 213 | 106 | 230 | 62 ms | 420 ms |

That is 24% less, where the target is half. In the run of 2,871 ms the machine's cores waited 4,838 s for their host, against at most 278 in the others. It had 12 retries and a ready p99 of 6.3 s.
Rollouts arrive for 105 s and the last ends after about 240, and main's writers count for all of that.

## The agent's rollout

[`scripts/bench-agent`](../docs/bench.md#the-agents-rollout) at `a28dcf6`, with 16 siblings, local mounts, real databases and resets. These are medians of three rounds, in which private copies took 46.6 to 51.5 s and Tine 26.6 to 28.1.

| Seconds | Slowest sibling: copies | Tine | Servers' CPU for each: copies | Tine |
|---|---|---|---|---|
| Ready | 1.19 | 0.08 | 0.18 | 0.01 |
| First `git status` | 2.72 | 0.31 | 0.03 | 0.03 |
| `rg` | 1.12 | 4.86 | 0.01 | 2.59 |
| Edit and build | 6.06 | 6.45 | 0.03 | 1.02 |
| Migration and backfill | 3.63 | 2.78 | 0.79 | 0.89 |
| Queries | 0.66 | 0.71 | 0.02 | 0.07 |
| Tests | 4.96 | 6.10 | 1.72 | 2.55 |
| Uploads | 0.77 | 1.13 | 0.08 | 0.15 |
| A wrong turn | 1.13 | 1.12 | 0.07 | 0.25 |
| Looking again, after the step back | 4.02 | 1.02 | 0.27 | 0.32 |
| Commit | 2.47 | 2.00 | 0.01 | 0.57 |
| **All of those** | 29.51 | 26.43 | 3.28 | 8.41 |
| Seven checkpoints | 15.20 | 0.85 | 1.75 | 0.18 |
| The step back | 4.13 | 0.23 | 0.34 | 0.09 |
| **With those** | 48.66 | 27.43 | 5.51 | 8.71 |

On Tine git has its hook and its cache of untracked files, and on the copies it has neither. Without the two steps that this helps most, Tine takes 1.1 times as long.
The programs themselves took 29 s of CPU on copies and 20 on Tine, so sixteen siblings fill the machine. Tine has been tuned to this workload.

## Forks and merges

```sh
tine bench load DATA                                            # then wait 15 s
tine bench forks DATA --count 200 --over 4s                     # calm
tine bench forks DATA --count 8192 --over 5s                    # a burst
tine bench merges DATA --count 250 --over 30s                   # 30,000 an hour
tine bench forks DATA --count 8192 --over 5s --ready --mount    # a mounted burst
```

Those ran in that order on each of three new clusters. 0.6.0 is `1943c86`, and 0.5.0 was given [the same benchmark](#one-benchmark-for-both-releases). A process of their own times the forks.

| Milliseconds, in each run | 0.6.0 | 0.5.0 |
|---|---|---|
| Fork when calm, p50 | 5.8; 4.7; 4.5 | 4.4; 5.1; 5.5 |
| Fork in a burst, p99 | 18; 18; 27 | 12; 15; 15 |
| Fork in a mounted burst, p99 | 46; 43; 83 | 303; 60; 47 |
| Ready in that burst, p50 | 5,014; 4,112; 3,097 | 3,129; 3,850; 1,679 |
| The same, p99 | 6,980; 6,193; 3,883 | 4,080; 5,505; 2,359 |
| Main's row writes in that burst, p99 | 1,868; 2,294; 1,384 | 1,458; 1,761; 1,221 |
| Merge, p50 | 108; 133; 133 | 79; 94; 94 |
| The same, p99 | 330; 305; 295 | 211; 242; 225 |
| Main's writes at p99, without and with merges: rows | 8, 178; 14, 119; 9, 102 | 6, 55; 9, 82; 9, 57 |
| Files | 9, 99; 11, 95; 12, 94 | 9, 65; 10, 68; 10, 75 |
| Objects | 12, 95; 21, 64; 12, 56 | 8, 20; 11, 57; 12, 21 |

Merges take about 1.4 times as long as 0.5.0's, and delay main's writes more. The mounted burst arrives faster than the machine can ready it, so it queues, and was slower than 0.5.0's in each pair.

## SQL in a fork

These are at `1943c86`, with one client unless they say otherwise. Each is the median of three rounds in one run, and every answer is compared.

### Short transactions

`scripts/bench-transactions 150`, in a fresh fork:

| Transaction | Protocol | Plain, ms | Fork, ms | Ratio | More for a statement, ms |
|---|---|---|---|---|---|
| pgbench | simple | 1.89 | 4.69 | 2.5 | 0.40 |
| pgbench | extended | 1.72 | 3.67 | 2.1 | 0.28 |
| pgbench | prepared | 1.63 | 3.93 | 2.4 | 0.33 |
| new-order | simple | 11.41 | 28.26 | 2.5 | 0.37 |
| new-order | extended | 12.39 | 25.70 | 2.1 | 0.29 |
| new-order | prepared | 10.46 | 27.13 | 2.6 | 0.36 |

### Single statements

`scripts/bench-statements`, on tables of 200,000 rows. A load has 10,000.

| | Plain, ms | Fork, ms | Ratio |
|---|---|---|---|
| A statement's first run: by key; a join; an update | 0.25; 0.44; 0.54 | 3.6; 6.1; 7.9 | 14; 14; 15 |
| `COPY`; `INSERT … SELECT` | 109; 121 | 222; 186 | 2.0; 1.5 |
| A load with a serial key; with an identity | 35; 39 | 128; 109 | 3.7; 2.8 |
| A load into partitions; past a trigger | 21; 35 | 116; 146 | 5.5; 4.2 |
| A load with `ON CONFLICT DO NOTHING`; `DO UPDATE` | 83; 128 | 3,513; 3,631 | 42; 28 |
| `CREATE TABLE AS`; a join of loaded rows | 14; 22 | 209; 97 | 15; 4.3 |
| A bulk `UPDATE` past a trigger; `DELETE`; a cascade | 82; 8.8; 52 | 310; 225; 247 | 3.8; 26; 4.8 |
| A backfill of every row; its unique index | 2,873; 190 | 2,053; 559 | 0.7; 2.9 |
| The first lookup by an index that the fork added; by that unique one | 2.3; 1.5 | 488; 775 | 211; 504 |
| Later, by the added index: a lookup; a first page; a join | 0.26; 0.21; 0.30 | 0.83; 1.9; 1.5 | 3.2; 9.0; 4.9 |
| An update; an insert | 0.63; 0.58 | 2.1; 2.0 | 3.3; 3.5 |
| After the backfill: a lookup by the new column; by the old; an insert | 0.26; 0.36; 0.53 | 1.2; 1.2; 2.9 | 4.4; 3.2; 5.4 |

### Large queries

`tine bench queries --rounds 3 --only reports,scans,searches,rewritten`. In a written fork, it and main have each written one row in 200.

| Times as long as on main | A fresh fork | A written one |
|---|---|---|
| The 22 shapes of TPC-H: together; the worst | 1.1; 3.0 | 1.5; 3.8 |
| Scans | 0.8–1.4 | 0.8–2.0 |
| Searches | 1.1–2.0 | 1.5–9.0 |
| After main has rewritten the table: `count(*)`; the rest | 1.4; 0.5–5.4 | 14; 0.5–3.8 |

The planner's constants were chosen on these same queries, so others may fare worse.

### Migrations

`tine bench migrations` ran three times on one cluster, with about 400 statements each time. Plain PostgreSQL took 0.4 to 0.7 s. These are in forks, and not in [real databases](../docs/real-databases.md).

| Times as long as on plain PostgreSQL, in each run | In fresh forks | Again, in more |
|---|---|---|
| One at a time | 19; 20; 20 | 17; 18; 42 |
| Eight at once | 16; 21; 22 | 13; 18; 33 |

## Commands

[`tine bench commands`](../docs/bench.md#commands) at `1943c86`, as medians of three rounds. Each command is the first in a fresh fork, without git's hook.

| Times as long as on a disk | `git status` | `grep -r` | `rg` | `light` | `tar -x` | `rm -r` | `git checkout` | `npm ci` |
|---|---|---|---|---|---|---|---|---|
| Target, for a local mount | 3 | | 3 | | 6 | 2.5 | 4 | 1.5 |
| `--mounts local`, 10,000 files | 6.3 | 5.6 | 8.1 | 4.5 | 9.9 | 3.1 | 5.2 | 0.8 |
| `--mounts default --files 3000` | 11 | 6.9 | 11 | 14 | 48 | 96 | 23 | 2.2 |

## Several machines

These are fair rollouts through mounts and the relay, on ten million rows, at `6f25c656`, one run each. Every machine has eight cores and 32 GB. A *server* runs a node, a file and an S3 stand-in,
one [row host](../docs/row-hosts.md)'s primary and two others' standbys. Main's database has three machines, and the clients twelve. The data was loaded through Tine, with no TLS and no young blobs.
Traffic is tunnelled, which takes a tenth of the CPU and at least 2 ms a round trip, and processors differ by up to two times. No run had a wrong answer. [The journal](twenty-thousand.md) has them all, and [where the time goes](where-the-time-goes.md) on later commits.

### Twenty thousand at once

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
- The change of type met [a slow plan](twenty-thousand.md#a-migration-that-did-not-end), and was cancelled after two minutes. On 20 servers it took eight seconds.
- No rollout on a surviving client failed. Forks were rationed from the bulk update until about 20 s after the server's loss. Nine were refused for 30 s and given up, which is up to 144 rollouts of 39,000.
- The run was stopped with 22,664 rollouts ended, and the rest checked as far as they had got.

### Four times the machines

`--think 10ms`, with at most 96 rollouts live for each server, over the last minute of 100 s:

| Servers | Rollouts an hour | Busy cores of each | Servers' CPU for a rollout | Row by key p50; p99 | Ready p99 | Merge p50 |
|---|---|---|---|---|---|---|
| 5 | 72,100 | 5.0–5.5 | 1.3 s | 6.0; 64 ms | 1.0 s | 0.7 s |
| 20 | 175,600 | 4.0–5.0 | 1.8 s | 5.3; 88 ms | 1.9 s | 0.9 s |

That is 2.4 times, against a target of 3.5. The twenty lost three times as much of each core to their neighbours.

## Not measured on this release

| | Last measured |
|---|---|
| 2,000 rollouts at once on one machine, ten million files and objects, lakeFS, `TRUNCATE`, edits of large files | [0.4.0](figures-of-0.4.0.md) |
| Reads at depth, a key that every sibling wrote, an hour's soak, a runaway sibling | [0.2.0](figures-of-0.2.0.md) |
| The size of an unused fork; a hundred million rows | Never |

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
