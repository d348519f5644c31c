# The figures of 0.2.0

This is the performance page as it stood at 0.2.0. Its targets are that release's, and "now" means then.
[Performance](../docs/performance.md) has today's figures and targets.

Figures come from [`tine bench`](../docs/bench.md) against a new `tine dev` cluster with PostgreSQL 18, at commit `370d79a`, unless they
say otherwise. Three nodes, the database, six stand-ins and the clients share one 32-core AMD EPYC virtual machine and one
disk. Main takes 2,000 rows and 100 files and objects a second. Ranges are over three runs, and a lone figure is one run.
`DATA` stands for `--rows 1000000 --files 100000 --objects 100000`. No run had a mismatch or a failure, unless it says so.

A *quiet* machine ran nothing else. All other runs were on one *shared* machine, which also ran occasional builds. The same
rollouts cost 1.5 times as much CPU there, so compare only figures from one machine.

## Targets

| | Target | Measured | Met |
|---|---|---|---|
| Rollouts per hour per core | 3× the [baseline](baseline.md) | 2.3× (2.2–2.4) | No |
| The same, for 200,000 an hour on 64 cores | 3,125 | 2,920–3,160; 3,965 when saturated, with longer waits | Nearly |
| Their CPU against the plain stores | 2× | 2.9×; 1.5× when saturated | No |
| Fork in a burst, p99 | 50 ms | 14–19 ms; 62–125 ms if each fork is also opened | In part |
| Fork when calm, p50 | 5 ms | 5.8–6.7 ms | No |
| Ready in that burst, p99 | 250 ms | 228, 270 and 373 ms | One run in three |
| Fork rate | 2× lakeFS | 2.3–2.5× | Yes |
| Object gets; puts; contended merges | 2× lakeFS | 3.0–3.3×; 1.6×; 1.6–3.4× | In part |
| Depth 30 against depth 1 | 1.1× | Up to 1.08×; 1.14× by a secondary index | Nearly |
| Depth 30 against main: files and objects | 1.1× | 0.83–1.10× | Yes |
| The same: rows by key; joins and ranges; scans | 1.25×; 2×; 2× | 1.16–1.25×; 1.4–1.8×; 4.7–5.0× | Not scans |
| A key that every sibling wrote | 1.25× a cold key | Row reads 0.8–0.9×; file writes 0.9–1.1×; row updates 1.3×, and 1.0× on PostgreSQL 15 | Nearly |
| Merge at 3,000 an hour, p99 | 1 s; main's writes at most 2× | 177 ms; at most 1.6× | Yes |
| Four times the machines | 3.2× the rollouts | 3.08× from 3 to 12, and 3.17× from 12 to 48 | Nearly |
| Sustained | 200,000 an hour on 64 cores; 20,000 live | 214,000 with 20,064 live, on 204 cores and saturated | No |
| Storage and memory level off | | Both do, within 15 minutes of an hour's soak at 12,000 an hour | Yes, at that rate |
| A node's memory | 2 GB | 1.4 GB at 10 million files and objects; 1.6 GB at 100,000 branches (`56a396e`) | Yes |
| Losing a machine at peak | 3 s; the database 15 s; 0.1% fail | Files 2.5 s, objects 7.1 s, rows 20 s; none fail if clients have a timeout. [Guarantees](../docs/guarantees.md#results) has lighter loads. | In part |

Not measured here: more than 10 million rows, 10 million files at full size, the size of an unused fork, more than 48 machines, a soak with row hosts, and 20,000 mounts.

## Rollouts

`tine bench DATA --rollouts 256 --live 64 --think 500ms`, with a new seed each time. The first two columns alternate on one quiet machine.
The last is saturated, by `--rollouts 512 --live 512 --think 200ms`.

| | Baseline, `a24431d` | Now | Now, shared | Saturated, shared |
|---|---|---|---|---|
| Rollouts per hour per core | 1,198–1,442 | 2,920–3,160 | 2,073 | 3,965 |
| Rollouts an hour | 13,200–14,058 | 14,756–15,492 | 13,570 | 74,015 |
| CPU for one, ms: PostgreSQL | 984–1,210 | 571–614 | 878 | 491 |
| Nodes | 1,030–1,210 | 444–487 | 680 | 344 |
| Stand-ins | 486–584 | 124–132 | 178 | 72 |
| Clients and the model, not counted | 384–455 | 342–366 | 494 | 273 |
| Fork p99, ms | 9–72 | 16–33 | 32 | 59 |
| Ready p99 | 87–189 | 102–153 | 209 | 340 |
| Merge p50 | 118–122 | 115–126 | 116 | 344 |
| Row by key, p50 | 0.96–1.16 | 0.85–0.94 | 1.07 | 8.2 |
| File read; file write, p50 | 1.2–1.4; 5.3–7.1 | 0.02–0.03; 3.3–3.7 | 0.04; 4.9 | 0.03; 32 |
| Main's row writes, p99 | 12–35 | 16–22 | 46 | 795 |

```mermaid
xychart-beta
    title "Rollouts per hour per core, in the order run"
    x-axis ["Baseline 1", "Now 1", "Baseline 2", "Now 2", "Baseline 3", "Now 3"]
    y-axis 0 --> 3500
    bar [1198, 2920, 1442, 3160, 1357, 3094]
```

- Rollouts now read files through the client's [cache](../docs/files.md#the-go-client), in one process. The baseline's did not, and that is part of the gain.
- About 3% of the CPU is in kernel threads that flush direct writes, which the benchmark does not count.
- The saturated run is cheaper for each rollout, but misses the waits for fork and ready, so it does not meet the target.

Three times the baseline would be 885 ms for a rollout, and the median is 1,163. Half of that is in PostgreSQL, which fell least.
[The journal](rollout-cpu.md) has what was tried.

`tine bench plain DATA` took 604 ms for a rollout on the shared machine: 215 in PostgreSQL and 389 in one SeaweedFS, which had 23 calls retried.
Tine took 1,736 ms there. The plain run keeps one copy, has no writers on main, and uses a local directory whose cost falls on the client.

### Ten times the data

`--median-bytes 100 --rollouts 128 --live 64 --think 100ms`, on one quiet machine.

| Rows, files and objects, each | 1 million | 10 million |
|---|---|---|
| Time to load | About 30 s | About 270 s |
| Rollouts per hour per core | 3,372 | 1,610 |
| CPU for one, ms: PostgreSQL; nodes; stand-ins | 514; 481; 73 | 1,235; 816; 185 |
| Fork p50; ready p99, ms | 6.4; 155 | 6.6; 205 |
| Row by key; object get; file write, p50 | 1.5; 1.0; 3.9 | 2.3; 2.3; 6.3 |
| A node's memory; its disk, GB | 0.9; 0.18 | 1.4; 1.6 |

A fork costs the same, and a rollout twice as much. Each run lasts under 20 s and starts as the load ends, so it may include the
load's background work. The two causes have not been separated.

## Forks and merges

| Command | p50, ms | p99, ms |
|---|---|---|
| `tine bench forks --count 200 --over 4s` | 5.8–6.7 | 10–11 |
| `tine bench forks --count 8192 --over 5s` | 4.6–5.0 | 14–19 |
| The same with `--ready`: the fork | 11–17 | 62–125 |
| The same with `--ready`: until ready | 44–73 | 228–373 |
| `tine bench merges DATA --count 100 --over 2m` | 108 | 177 |

A calm fork misses its target by 0.8 to 1.7 ms. It waits for synced writes on a disk that all ten servers share. With main idle it takes 4.0–4.8 ms.

The cluster keeps up with the burst, at 1,610 to 1,630 rollouts ready a second. That takes about 15 cores in the servers, beside the
clients on the same machine. Each run is a new cluster's first burst. Quiet machines gave a ready p99 of 212 to 750 ms at commits shortly before this one.

During merges, the p99 of main's file writes rose from 8.6 to 14 ms, and of its object writes from 10 to 12 ms. That of its row writes did not rise.

## Deep reads

`tine bench reads DATA --branches 100000 --depth 30`. Medians in µs, through the doors, prepared unless marked. The last two columns are a second run, on PostgreSQL 15.

| | Main | Depth 1 | Depth 30 | Old fork | Main, on 15 | Depth 30, on 15 |
|---|---|---|---|---|---|---|
| Row by key | 273 | 329 | 329 | 331 | 291 | 339 |
| Any key, uniformly | 275 | 333 | 343 | 331 | 287 | 343 |
| The key that every branch wrote | 251 | 299 | 307 | 299 | 247 | 291 |
| By a secondary index | 323 | 443 | 505 | 433 | 299 | 429 |
| Join | 343 | 595 | 599 | 559 | 345 | 587 |
| `ORDER BY … LIMIT` | 313 | 519 | 551 | 511 | 341 | 559 |
| Unprepared: key; join; range | 335; 723; 407 | 359; 727; 575 | 365; 727; 619 | 357; 703; 559 | 321; 663; 413 | 359; 667; 639 |
| Full scan, in ms | 49 | 239 | 233 | 232 | 59 | 293 |
| File stat | 187 | 176 | 172 | 171 | 206 | 199 |
| File read | 287 | 220 | 237 | 232 | 271 | 236 |
| Directory listing | 357 | 383 | 393 | 393 | 361 | 393 |
| Object get | 915 | 883 | 859 | 851 | 871 | 951 |
| Object listing | 1,479 | 1,463 | 1,479 | 1,487 | 1,487 | 1,479 |
| Update of any row | | 999 | 971 | 987 | | 1,015 |
| Update of the row that every branch wrote | | 1,319 | 1,271 | 1,311 | | 1,015 |

```mermaid
xychart-beta
    title "A read at depth 30, as a multiple of main's"
    x-axis ["Key", "Index", "Join", "Range", "Scan", "Stat", "Readdir", "Get", "List"]
    y-axis 0 --> 5
    bar [1.21, 1.56, 1.75, 1.76, 4.73, 0.92, 1.10, 0.94, 1.00]
```

Depth costs little. The gap is between main and any fork, whose reads of rows go through [views](row-views.md).
A scan took 2.0 to 2.1 times main's with 1,000 branches on six busy cores, at an earlier commit. Why it takes five times here has not been established.

## Peers

[test/peers](../test/peers) drives Tine and lakeFS (commit `71a45ee`) in one run, with 64 clients and idle mains.
Tine keeps three copies of everything, and syncs two before it answers. lakeFS keeps one. Its local metadata store is set to sync, and it never syncs contents.

| | Tine | lakeFS | Tine's advantage |
|---|---|---|---|
| Branches a second | 9,133–10,027 | 3,960–4,076 | 2.3–2.5 |
| One branch alone, p50 | 4.0–4.8 ms | 15.4–15.9 ms | 3.3–3.8 |
| Merges a second, 16 contending | 49–61 | 18–31 | 1.6–3.4 |
| Their p50 | 214–289 ms | 23–25 ms | 0.09–0.11 |
| Their p99 | 0.37–0.44 s | 4.0–5.6 s | 9–13 |
| Gets of 8 kB a second | 42,552–46,836 | 13,738–14,138 | 3.0–3.3 |
| Gets of merged objects from main | 20,463–24,574 | 12,911–13,325 | 1.6–1.8 |
| Puts of 8 kB a second | 8,560–8,711 | 5,362–5,372 | 1.6 |

```mermaid
xychart-beta
    title "Tine's rate as a multiple of lakeFS's, median of three runs"
    x-axis ["Branches", "Merges", "Gets", "Gets after merge", "Puts"]
    y-axis 0 --> 4
    bar [2.40, 2.79, 3.23, 1.61, 1.60]
```

Replication costs cores. With the servers on two (`403606d`), the ratios were 0.75 for branches, 2.5 for gets and 0.68 for puts.

`CREATE DATABASE` from a template of a million rows takes 139–147 ms with `FILE_COPY`, and 367–418 ms with `WAL_LOG`.

## Mounts and attach

`go test ./test/files -run NONE -bench Repository -benchtime 1x`: a repository of 100,000 files, on a quiet machine, at `ec6045b`.

| | Local disk | Mount | Ratio |
|---|---|---|---|
| `git status`, warm | 0.13 s | 0.13 s | 1.0 |
| `git status`, the first in a fork; in its sibling | 0.15 s; 0.16 s | 3.1 s; 2.1 s | 21; 13 |
| `make -j8` of 200 C files; again over old objects | 1.1 s; 0.83 s | 1.5 s; 1.8 s | 1.4; 2.1 |
| `grep` of 10,000 files, first; warm | 0.10 s; 0.09 s | 1.0 s; 0.48 s | 10; 5 |
| Edit 20 files and commit | 0.11 s | 0.50 s | 4.5 |
| `tar -x` of 5,000 files; `rm -r` (`-bench Unpack -unpack 5000`) | 0.18 s; 0.17 s | 12 s; 7.5 s | 69; 46 |

Each new file costs about one replicated commit. One process holds 2,000 idle mounts in 171 MiB (`-bench ManyMounts`).

`go test ./test/attach -run NONE -bench Tree`, with 500,000 files at `b5c75f4`: attach takes 88,000 files a second, a rescan 73,000, and write-back 1,800.

## Neighbours

A branch's p99 beside a runaway sibling, as a multiple of its calm p99. The aim is at most 2.

| Benchmark | The sibling runs | Multiple |
|---|---|---|
| `go test ./test/sql -run NONE -bench Neighbour -benchtime 3000x`; calm is 1.0 ms | Endless queries; endless writes; a flood of reads; open transactions | 1.2; 1.4; 1.5; 1.1 |
| The same under `taskset -c 0,1`; calm is 1.3 ms | The same | 4.1; 4.6; 3.8; 0.8 |
| `go test ./test/files -run NONE -bench Neighbour -benchtime 1x -spell 3s -threads 32`, quiet, at `ec6045b`; ranges are over four kinds of call | Writes of small files; of small objects | 1.1–2.1; 0.6–1.7 |
| | Writes of 8 MiB files; of objects; reads | 3.0–4.2; 1.7–3.4; 1.2–6.7 |
| | Listings of directories; of objects | 2.3–3.1; 2.2–2.9 |

## Several machines

Each machine has four cores, and runs a node, a file and an S3 stand-in, one [row host](../docs/row-hosts.md)'s primary and two others' standbys. Main's
three servers and the clients have machines of their own. Traffic is tunnelled, which takes a third of a core on each machine and at least 2 ms a
round trip, and processors differ by up to two times. One run each, of `tine bench DATA --think 10ms` with 192 rollouts for each
machine, 96 of them live. That saturates the cluster, so the waits are mostly queueing. Those on 48 are at `31b095a` with the client's cache shared, as it is now.

| Machines | Rollouts an hour | Against a quarter as many | Row by key, p50; p99 | Ready p99 | Merge p50 | The machines | Main's primary | Main's rows a second |
|---|---|---|---|---|---|---|---|---|
| 3 | 23,074 | | 13; 71 ms | 1.4 s | 0.8 s | 82–88% busy | 23% busy | 1,200 |
| 12 | 71,023 | 3.08× | 16; 82 ms | 1.9 s | 1.3 s | 76–81% | 34% | 1,000 |
| 48 | 224,903 | 3.17× | 18; 96 ms | 1.8 s | 26 s | 67–84%, in an earlier run | 75%, in that run | 560 |

None had a mismatch or a failure. Main's eight writers wait for each reply, and so fell short of 2,000 rows a second.

```mermaid
xychart-beta
    title "Thousands of rollouts an hour: measured, and in proportion to the machines"
    x-axis "Machines" ["3", "12", "48"]
    y-axis 0 --> 400
    bar [23, 71, 225]
    line [23, 92, 369]
```

| Run | Result |
|---|---|
| 48 machines, 20,064 rollouts live with two SQL connections each, `--think 6s` | 213,766 an hour, with nodes at 1.4 GB and no mismatch. Merges queued for 65 s at the median. |
| In that run, 8,192 more in five seconds | All became ready: fork p99 3.6 s, ready p99 10 s. |
| In that run, one machine destroyed. The SQL and S3 clients had no timeout. | 852 rollouts (4.2%) hung on its connections and failed. |
| 12 machines, 1,152 live, one destroyed. Those clients had a [TCP timeout](../docs/operating.md#when-something-fails) of 3 s. | None failed. The longest waits: files 2.5 s, objects 7.1 s, rows 20 s. |

What limits 100 machines and 2 TB:

- **Merges into main** take turns. At 48 busy machines they landed at about 3,000 an hour, which is what 200,000 rollouts bring.
- **Every host holds all of main**, and applies all its writes: an eighth of a core at 2,000 rows a second, and a fifteenth on main's server for each host.
  A hundred hosts would need seven cores there. A first copy ran at 45 MB/s, so 2 TB would take half a day.
- **Every node holds main's index**: 1.6 GB of disk at 20 million files and objects.

## Soak

`--rows 200000 --files 20000 --objects 20000 --duration 62m --rate 12000 --burst 64 --live 1024 --think 3s --sample 3m`, at `216ea5a` on eight cores
that the clients shared, with no row hosts: 12,416 rollouts, 177 merges, no mismatch and no failure.

| Minute | 6 | 15 | 30 | 45 | 60 |
|---|---|---|---|---|---|
| Storage held, MB | 203 | 203 | 204 | 202 | 201 |
| The database's files, MB | 89 | 90 | 90 | 90 | 90 |
| Memory of all ten servers, GB | 4.6 | 4.9 | 5.0 | 5.0 | 5.0 |
| Row read p50, ms | 1.2 | 1.6 | 0.6 | 1.0 | 0.5 |

```mermaid
xychart-beta
    title "Memory of all servers, GB"
    x-axis "Minute" [3, 6, 9, 12, 18, 24, 30, 36, 42, 48, 54, 60]
    y-axis 0 --> 6
    line [4.05, 4.56, 4.72, 4.91, 4.94, 5.02, 5.01, 5.03, 5.03, 5.09, 5.05, 5.03]
```
