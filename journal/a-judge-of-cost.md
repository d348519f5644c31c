# A judge of cost

## The problem

Six cliffs in forks' queries were found in a few hours of trying 0.6.1 on large tables. A lookup of two keys went from 4 ms to 3.5 s once main had changed 50,000 other rows. Each earlier release
had mended a few such by their shape, and nothing looked for the next. The tests compare answers on tables of twenty rows, and the benchmarks time a few queries in a quiet fork.
So before any rule is changed, `test/cost` says for each shape and state what a fork reads beside plain PostgreSQL. [Contributing](../docs/contributing.md#what-a-query-costs) says how to run it.

## What to count, and where

| Option | Verdict |
|---|---|
| Time | No test here asserts one. At a load of 200 it means nothing. Not tried. |
| `EXPLAIN (ANALYZE, BUFFERS)` in the fork | It misses the survey, the door's fetches and the prepared statement's lasting plan, and a row host refuses it. Not tried. |
| `pg_stat_statements`, the branch's role only | It would miss fetches, which run as Tine's own role, and any work that a later design moves there. Not tried. |
| **`pg_stat_statements`, every role on every server** | Chosen. Shared, local and temporary blocks, with planning. Nested statements count in their caller's. |

That leaves Tine's background work to keep out. Reclaim is let finish, and is then held at its fault points. So is the audit, which put 17,000 buffers into one reading of the first run.
The rest comes by the clock, so a statement is charged only for what the servers did in each of three runs. A row host's follower asks several times a second, and its queries alone are left out by their text.

**Kept answers** would make a repeated read free. So reads run at `REPEATABLE READ`, where none is given, and the judge checks the door's counter. One more shape, `kept/lookups`, runs 128 different
lookups outside a transaction, and pays for all that the door fetches. It began as two shapes, but the door's one fetch of the whole table then fell to whichever was running.

## Making it repeat

| Cause | Remedy |
|---|---|
| `ANALYZE` samples at random | A statistics target of 600, at which it reads every row of the quick form |
| Autovacuum comes by the clock | It is off. The judge vacuums and analyzes after each step. |
| Parallel workers race | Plans stay parallel, and get no workers |
| PostgreSQL plans a prepared statement anew five times | It is measured from the sixth. Before that was seen, a last page seemed to get *cheaper* with ten times the writes: 57 buffers, then 37. |
| States share a table's history and statistics | Each has a cluster |

`TINE_LOW_THRESHOLDS` would have allowed tiny tables, but it makes three changes count as many, and the thresholds are what is on trial. So the quick form has 10,000 and 100,000 orders, with 5,500 and 55,000 written: either side of 20,000 and 50,000.
With every cell run at every size it took 510 s of CPU. Now a listed cliff that has shown itself at one size is not run at the next, except by `-update` and `-strict`.

The constants were guessed before the first run, and have not been fitted to it: 200 buffers over five times plain's, and 50 over the growth.

**A row host varied.** Its readings fell into two sets from one cluster to the next: `with/recent` read about 214 buffers or about 580. The first guess was a snapshot that kept pages from being marked all-visible, and the second a commit
that was not yet flushed. The sizes of the host's tables showed the cause. The judge held reclaim first and let the host catch up afterwards, so the history of the load stayed on the host if it had been pulled late. In the other order, three runs agreed in all 47 cells.
They also showed a new table's heap at twice its size. The guess was that the host applied its load again. In truth the copy dated each row that had history by an `UPDATE`, and after a load all have. Main now sends the date: 191 pages, for 381.

**So did the chain of 30.** `page/after` read 56 buffers in most runs and 67,915 in one, on a table that no fork had written, and `key/one` 28 or 12. A shortcut is built in the background once enough statements have run, and a reading of over 20,000
is not repeated. That fits both, though the build was not caught in the act. The state now reads until both shortcuts exist, and two runs agreed. So it does not judge the reads before that, which search 30 layers.

The other seven states repeated from the start: in three runs, 863 or more of 868 readings agreed within 2% or three buffers.

## The first table

172 of 431 cells miss a bound, on PostgreSQL 18 with seed 1. No answer was wrong. Buffers are the fork's and then plain's, in the small shop, in the large one, and after ten times the writes.

| State | Miss, of 47 or 51 | The worst | Small | Large | More writes |
|---|---|---|---|---|---|
| Fresh | 4 | `catalog/constraints` | 14,770 / 1,588 | 154,310 / 6,972 | |
| Siblings backfilled | 3 | `subquery/exists` | 16,134 / 18 | 132 / 19 | 221,125 / 25 |
| Main deleted | 15 | `list/values` | 72 / 20 | 82 / 20 | 94,917 / 20 |
| Main appended | 16 | `subquery/near-max` | 22,557 / 6 | 22,561 / 6 | 224,307 / 9 |
| Main updated | 20 | `list/unnest` | 34 / 6 | 94 / 6 | 206,378 / 6 |
| The same, on a row host | 21 | `list/unnest` | 34 / 6 | 111 / 6 | 208,199 / 6 |
| The fork drained | 25 | `page/first` | 16,810 / 4 | 16,810 / 4 | 167,615 / 4 |
| The fork backfilled | 27 | `page/first` | 16,960 / 3 | 16,962 / 3 | 169,135 / 4 |
| 30 deep, each level with a thirtieth of the writes | 41 | `page/ends` | 64,335 / 9 | 308,424 / 9 | 7,192,262 / 12 |

It finds all six known cliffs. Three are above: the join to a list, the first page after a backfill, and the catalogs. The others are the latest orders with a join after main's appends (`page/last-joined`, 167,699 / 73),
the drained queue (`queue/delete`, 3,349 / 9), and the page with a check of permissions after siblings' backfills (`rails/permitted`, 402,749 / 137). That last appeared only once `orders` had an index on its foreign key.

[One rule](mains-plan-chooses.md) has since mended most. New were the cost of depth, at about 90 buffers for each row that ancestors rewrote ahead of a first page; first pages after main's *deletes*; and a queue's next job in a fresh fork, which grows from 124 buffers to 944 with the table.

## What it does not see

- Work that reads no buffer, such as planning's CPU, and statements that fail on the server.
- What a statement costs once: a translation, a copy of the catalogs, a side index. Nor the seconds before statistics and the ends of indexes have caught up.
- A table larger than memory, or main's writes during a query.
- The ORMs' shapes are written in their style. None was captured from a running program.
- Writes are rolled back, so their tags and returned rows are compared, and their commits are not measured.
