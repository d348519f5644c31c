# The cost of a migration

## Problem

A migration of 200 statements took 15.5 to 17.8 s in a fork, and 0.48 to 0.69 s in a plain database. All figures here are from 32 shared cores at load averages of 55 to 140, so the counts say more than the times.

Each statement loaded what it touched into a [scratch database](branch-ddl.md), described all of that twice, and rolled it back. The next write then made a schema of views and functions for the new generation.
Of 14.5 s in the server, describing took 5.4, loading 2.3 and generated objects 1.65.

| One migration | Before | After | Plain |
|---|---|---|---|
| Statements that the server ran | about 5,500 | about 2,900 | about 200 |
| Transaction ids | 751 | 531 | 202 |
| WAL | 40.7 MB | 6.3 MB | 5.7 MB |
| Relations made in main's database | 676 | 440 | |
| Functions made | 681 | 642 | |
| Schemas made | 120 | 2 | |

"After" predates [direct writes](direct-writes.md), which have objects of their own. With them, and with a new cluster's one-time set-up counted too, it was 13.9 MB, 652 relations and 893 functions.

## What was kept

- **The scratch transaction stays open** between a migration's statements, so a table that the last statement left there is neither loaded nor described again. It ends once the user's code may have run in it, since that can change settings.
- **A change loads only the neighbours that it can affect.**
- **A node remembers a trial's outcome** by the schema before it, the statement and the settings. Sixteen siblings ran 183 trials for 1,210 changes.
- **Generated objects are named by their content** and live in one schema for a series of generations, so an unchanged table keeps its views. `CREATE SCHEMA` has every connection to the database plan all its statements again.
- **Tine's own objects are made with event triggers off.** The triggers that follow main's DDL were 90% of the cost: 100 views took 221 ms with them and 19.5 ms without.
- **A table that nobody has written is not validated or copied.**
- **Catalog copies are [layers](introspection.md#layers).**

## Results

The goals were 2 times plain for a migration, and 1.5 times for an application's tests in 16 siblings. Both are missed.

| | Plain | Forks | Ratio |
|---|---|---|---|
| The 200 statements | 0.4 to 1.0 s | 4.9 to 7.9 s | 8 to 12 |
| `tine bench migrations` (418 statements), one at a time | 0.49 s | 10.1 s | 20; 11 to 16 in other runs |
| The same, eight at once | 1.35 s | 14.3 s | 10.6 |
| django-allauth 0.51, migrations and 95 tests | 5.3 s | 17.6 s | 3.3 |
| The same, sixteen at once | 13.6 s | 31.9 s | 2.4 |
| Tryton 6.0's set-up (72 tables), timed apart; the fork's load average passed 200 | 20 s | 468 s | 23 |

The same three of django-allauth's tests fail in plain databases and in forks. Sixteen plain runs took 8.0 s at a quieter moment, so that last ratio flatters the forks.

Tryton looks at `information_schema` between its changes, and has not been profiled.

What is left of the 200 statements is spread thin: about 3 s in the server, of which describing is the largest part at 0.6 s, and 0.9 s in Go. A branch still makes about ten relations and sixteen functions for a table that it creates and writes.
[Real databases](branch-databases.md#real-databases) come close to the goals, and break the other promises.

## Where the rest goes

A second profile looked for a wait or a repeated step whose removal would bring the 200 statements within 5 times plain. It found none, and no code changed.
They are 40 rounds of the five statements below, after `CREATE DATABASE`. The load average was 230 to 310.

On a new cluster they took 7.3 to 7.9 s against 0.9 to 1.1 s plain, and in its second fork, under other names, 6.2 to 6.3 s against 0.7 to 1.1 s. That is 5.6 to 8.7 times, over eight runs.
Four more runs took 6.8 to 19.7 s against 0.7 to 1.0 s, nearly all of the excess in their `INSERT`s. The cause was not found.

| Statement | In a fork, in those eight runs |
|---|---|
| `CREATE TABLE`, with a serial key and a unique column | 37 to 47 ms |
| `ADD` a column with a default | 18 to 22 ms |
| `ADD FOREIGN KEY` | 17 to 21 ms |
| `CREATE INDEX` | 20 to 26 ms |
| The first `INSERT` | 41 to 56 ms |

One run of 7.5 s under `pg_stat_statements` spent 3.7 s in the server's statements. The node's figures are from a CPU profile of another run.

| Work | Time |
|---|---|
| Describing what a statement left, 159 times | 0.76 s |
| Side tables, their indexes and sequences | 0.45 s |
| Generated views and functions | about 0.4 s |
| The user's statements, in the scratch database | 0.36 s |
| Moving the branch to its next generation | 0.27 s |
| Opening and closing the transactions that make Tine's objects | 0.21 s |
| The inserts themselves | 0.19 s |
| The node: generating views, which parses and prints their expressions | 0.5 s |
| The node: planning the changes | 0.4 s |

The statement log shows about 13 statements in the server for each of the user's, on three connections. Only the user's own commit waits for the disk, as in a plain database.
The largest part is a tenth of the whole, so reaching 5 times takes most of these together, or one of the designs below.

One wrong guess: a new node once stood still for 0.8 s with no statement running, and collapsing its huge pages was suspected. With that off, side by side, the times were the same.

## Not built

| Idea | What it needs |
|---|---|
| Siblings share the side tables and generation of an equal migration | An owner for them other than one branch, counted for reclaim and known to row hosts. Sequences would stay each branch's own. It removes most of what is left for all but the first sibling. |
| Side tables made at the first write | A second form of a table's views, for while it has none. |
| Outcomes shared between nodes | A table of them. Today each node runs a trial once. |

Migrating once in a prepared branch and forking that costs none of this.
