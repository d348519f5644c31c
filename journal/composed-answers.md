# Composing answers from rows

## The problem

[Kept answers](kept-answers.md) left 560 of a standard rollout's 1,000 reads to PostgreSQL. `pg_stat_statements`, over 256 rollouts on a million rows, showed why:

| Read | Of each rollout's | Reached PostgreSQL | Mostly because |
|---|---|---|---|
| By key | 500 | 274 | Nobody had asked for that key, or main had changed it since |
| Orders of a customer | 150 | 61 | The same |
| By e-mail address | 50 | 46 | An update of any address makes every answer doubtful, since its old value is unknown |
| Join of four tables | 150 | 91 | Any of six rows had changed |
| Range of 20 | 150 | 88 | Any of twenty had |

An answer is all or nothing, and serves one question. Yet the ranges alone had brought nearly every order past the door, several times over.

## Options

| | |
|---|---|
| Cheaper misses: the plain statement and a check of `xmin` | Not built. A miss still wakes a backend and the door twice. By estimate that leaves more than half of the cost. |
| Keep blocks of rows as answers | Not built. Main writes 2,000 rows a second, so a block would be spoiled within seconds. |
| Put siblings on one node | Not built. It helps only the keys that main keeps changing. |
| **Keep rows, with a log of how main's cuts differ, and carry out simple queries in the door** | Built. |

The price is a second executor, which could disagree with PostgreSQL. So it is kept to what cannot: it compares integers, and the bytes of `text` and `uuid`, and copies values that PostgreSQL
has printed under the session's own settings. It takes a statement only once PostgreSQL has answered it, and hands back any parameter that PostgreSQL might refuse.

## The design

- **Pages.** A page is the rows with 16 adjacent values of an integer key, or with one value of any other indexed column. The third miss in a group of 16 pages fetches the group.
- **The log.** Each new cut is compared with the last, and every row that differs is logged with both its states. A row is then in the log, or the same at all those cuts.
  So a page from any cut serves every other, earlier ones too. When memory runs short, the older half of the log is folded into the pages.
- **Layers.** Ancestors' rows are fetched once for a family. A branch's own are fetched again only when a read comes near a row that it has written since, 18 times in a rollout.
  They hide rows by key, so old values no longer matter.
- **Whole tables.** Once the fetches of a table's pages have cost about an eighth of reading it all, and it fits, it is read all.
- **Debt.** A statement that needs more fetches than it gets answers is tried only one time in 16, so a table far larger than memory costs about what it did. That is by design, and was not measured.

A branch that no door has claimed has no rows and no schema of its own. That spares a query for each table that it reads, and lets the door describe a prepared statement without asking PostgreSQL, 25 times in a rollout.

## Results

Two clusters ran side by side, at 0119646, one with composing and describing switched off.
The machine had 32 cores and a load over 200 from other work, and the nodes had just started.

```sh
tine bench --rows 1000000 --files 2000 --objects 2000 --rate 40000 --burst 32 --live 4096 --think 500ms --rollouts 384
```

| For a rollout, without and with | First run | Second run |
|---|---|---|
| Reads answered at the door, of 1,000 | 464, 990 | 457, 962 |
| Fetches that a read waited for | 0, 27 | 0, 29 |
| PostgreSQL's CPU, ms | 388, 202 | 417, 238 |
| The nodes' and stand-ins', ms | 441, 418 | 473, 448 |
| Row by key, p50, ms | 13.4, 11.1 | 21.6, 17.3 |
| `ready`, p99, ms | 1,450, 1,974 | 4,522, 5,636 |
| A node's resident memory, MB | 780, 860 | 850, 920 |

In the first run the cluster with composing was a build from a few minutes earlier. `ready` was worse in both. At such a load that may be noise, or it may be the scans of whole tables, which fall in a
run's first seconds. It has not been measured on a quiet machine, nor has a burst of forks.

With pages alone a rollout waited for 116 fetches, and with whole tables for 32, in runs of 416.
The history checker's `answers` scenario ran for 150 s, with 86,820 operations and 14 faults, and found no violation.

## What limits it

Later work is in [What a rollout's rows cost](what-rows-cost.md) and [Composing for forks that are minutes old](old-cuts-at-the-door.md).

- Each node keeps its own copy, so the cost of filling it grows with the nodes. A copy starts again if every trace of its last cut has been reclaimed, as after a pause between two runs.
  Holding that cut for the door would save the fetches above, and was not built.
- The gain above is for tables that fit in 120 MB on each node. Larger ones keep only their hot pages.
- Results in binary format, which pgx and JDBC ask for by default, are not composed. They still get kept answers.
- A read that the door answers still costs it a read, a write and a wake-up, which is now most of what is left.
- A login's SCRAM keys still take about 1.5 ms of a node. A password in the clear on loopback would avoid that, but a proxy on the node's machine looks like loopback too, so it was not built.

## Wrong guesses

- Composing was to make the door much cheaper. At first it cost as much as the misses that it saved: on a busy machine each probe of a map waits for memory. A layer's map of keys became a sorted list of numbers.
- Counting a table's rows, to decide whether to fetch it whole, cost 5 ms of each rollout. The planner's estimate is free.

## How it is tested

`TestKeptAnswersMatchPostgreSQL` compares the bytes of each answer with PostgreSQL's, under random writes, forks, merges and discards through two nodes, in three styles of printing, with keys on both sides of zero and of pages' ends.
`TestACopyShowsEveryCut` holds pages, log and sweeps to a model. `TestComposedAnswersHideNoError` sends what PostgreSQL refuses. The benchmark checks every column of every answer.
