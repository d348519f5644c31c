# Reading large tables in a branch

## The problem

Reports and test oracles join and aggregate whole tables. In a fork they took 3 to 4 times main's time, and the worst 16. Only a scan of one table ran in parallel,
and PostgreSQL keeps no statistics for a `UNION ALL`: it takes every column of one to have 200 values.

## Method

`tine bench queries` times statements in main, in a *fresh* fork, and in a *written* one, taking turns. In the last, both the fork and main have changed one row in 200 of each large table.
PostgreSQL 18, two workers to a query, all data in memory. The machine had 32 cores and a load of about 90, so one query's ratio can be off by a third.

| Times main | Orders | Fresh: all | Worst | Written: all | Worst |
|---|---|---|---|---|---|
| Before | 150,000 | 2.97 | 12.8 | 3.84 | 16.2 |
| Surveyed forms, with a window function in the hashed one | 150,000 | 0.93 | 1.4 | 3.06 | 65 |
| As chosen | 300,000 | 0.97 | 1.3 | 1.31 | 6.0 |

"Worst" leaves out the two first pages, which take a millisecond or two. The settings below were chosen on this workload, with another seed and size.

## Options

| Option | Verdict |
|---|---|
| Run the plain statement under an exported snapshot | Not built. Holding one bloats main's hot rows, and it serves only tables that the fork has not written. |
| Let planning fold away the empty layers | Not built. A union of one arm still has no statistics, and planning has an earlier snapshot than the run. |
| Spread the join over the unions: all live tables, then one term for each table's changes | Not built. The first term would have main's plan, but outer joins and subqueries do not spread. |
| Ask first what has been written, and pick a form for each table | Chosen |

The survey is a round trip, and the plan is made for each run. Together they add about a millisecond, so they are kept for tables of 20,000 rows. A survey is only advice:
the form for an untouched table checks again, in the statement's snapshot, and has it run again if it was wrong. That check is inside the form, not at the top of the statement.
A `Gather` evaluates all its subqueries at once, so one over a row that main had just written could otherwise have failed first.

An untouched table must still lock its versions before main's table, or main's DDL would deadlock with it. An outer join that the planner removes would have counted against `join_collapse_limit`.
A `FROM` item with no columns does not.

## A written table

The layers stay one flat union, so that conditions reach their indexes, and each row is looked up in a hash of the keys that hide it. Three things were not obvious:

- `IN (subquery)` is hashed only if the planner thinks that it will fit, and is quadratic otherwise. Passing the keys through `unnest(array_agg(…))` makes it expect ten. The survey bounds the real number.
- A window function is parallel-restricted. One `rank()` over a handful of versions kept every query in one process.
- With no statistics, the planner takes a tenth of a hash table to be in each bucket, and prefers to sort or to probe.

Eleven of the joins and subqueries, in ms, best of two:

| | All | Five tables | Six tables | Correlated average |
|---|---|---|---|---|
| Main | 1,231 | 39 | 412 | 73 |
| Default settings | 1,573 | 211 | 453 | 41 |
| No merge joins | 2,722 | 186 | 1,633 | 37 |
| No merge joins or nested loops | 1,576 | 160 | 255 | 192 |
| No merge joins, and operators nearly free (chosen) | 1,298 | 102 | 298 | 38 |

### Giving the planner main's estimates

That left joins that main drives through an index at 4 to 7 times main. The benchmark had stopped showing it: its rounds repeated each query, and the door answered nine of 19 from memory.
Each round is now a `REPEATABLE READ` transaction, and the reports have all 22 shapes of TPC-H. The plans confirmed both earlier guesses. One join of 462 rows was expected to have 2.5 billion,
and the cost of building the hash of hidden keys was charged to every probe.

No statistics can be attached to a union, and main's table cannot be made a child of one that has them. But an estimate can be multiplied. `num_nulls(a, b) = ANY ('{0,1,…}')` is true wherever
`a = b` is, and is taken to hold for one pair in 200 for each element. So each join gets such lists, sized from main's statistics. The keys now come from a function, whose cost we can state.
It checks the statement's signature, which answers the earlier objection to one.

| Written fork, times main | All 22 | Worst | Load |
|---|---|---|---|
| Before | 1.87 | 6.9 | 78 |
| Right estimates, and the function free | 2.52 | 8.5 | 87 |
| The function costs one probe, and nothing is materialized (chosen) | 1.39 | 4.6 | 130 |

Right estimates alone made things worse, which we had not expected. With operators nearly free, so is the descent of an index, and the planner probed 147,000 times where it should have hashed.
The constants were chosen on these same queries, so others may fare worse. Costs of 0.15, 0.3, 0.6 and 1.5 for a probe were tried; all but the first were within the noise of each other.

Three reports are still above 3. An estimate can be lowered but not raised, so a column with 25 values is taken for one with 200, and the planner starts from the wrong table.
A `GROUP BY` is still thought to have 200 groups. And a probe costs three descents, one for each layer.

### Statistics that do not know a branch

A fork took 100,000 rows from main by a merge, and `SELECT sum(v)` then ran for over four minutes. The versions had been analyzed when all were a sibling's, so the planner expected one of this fork's.
With one row on each side, a search by branch looks no dearer than one by branch and key, and it read all the fork's versions for each of them. Any second sibling's backfill could meet this, and the hashed form had it too, in its search for what a child hides of its parent.

| Option | Verdict |
|---|---|
| Analyze sooner | Not built. It leaves a window, and a sample can miss a branch. |
| Add an empty arm that is expected to be large | Not built. Beside a large table's scan, the difference is within the 1% that the planner ignores. |
| Make the list of branches depend on the outer row | Chosen for the versions and the history. No plan can then read by branch alone, whatever the statistics. |
| Also spell the key as `= ANY (ARRAY[…])`, to forbid a hash | PostgreSQL 15 then left the key out of the index's condition, and was quadratic again. |
| Hide the lineage from the estimate, and make the hiding keys a flat union | Chosen for main's live rows, which are too many to search for one by one. Hiding it in a subquery lost the parallel plan on PostgreSQL 15. |

The sum now takes 0.4 s. With fresh statistics, in a fork that had changed 60,000 of 300,000 rows, by turns at a load of 165:

| Siblings that did the same | Before, ms | After |
|---|---|---|
| 6 | 95–136 | 109–138 |
| 30 | 92–122 | 191–252 |

That is the price: the planner no longer knows how small a share of the versions is this fork's.
One quadratic plan is left. It needs both a condition that is wrongly expected to leave one of main's rows, and side tables that were last analyzed while nearly all their rows were dead. Reclaim analyzes those again once they have grown.

## First pages

After main had rewritten a table, `ORDER BY id LIMIT 20` tested every live row and found none visible. A second search, of the history, would have bounded the first, but each scan costs a short read about a tenth more to set up.
Instead a rewritten row counts towards the bound if the row that it replaced has the same values in the columns that the query compares. That adds no scan.
It does not help where main has changed those columns, or added rows ahead of the page.

`max(id)` of a rewritten table took 235 ms, 500 times main, and `SELECT EXISTS (SELECT FROM t)` 146 ms, since both tried every live row first. Each is now a first page of one row, and takes 0.6 ms.
Putting the history first in the union would have served the second, but reorders every unordered read. Counting a rewritten table still takes 9 times main.

A table with no key was a union of subqueries, which no index can order: its first page took 38 times main's time, and 199 once main had added rows. It is now one flat union, less the places that a function finds cancelled.
Old live rows and the branch's own skip that call unless the lineage has removed something. The page takes 1.5 to 1.8 ms against 0.4, most of it planning. Once the branch has deleted a row, the call reads the whole table, as before.

## Rows that came and went

Counting a fork's 100 jobs hashed the 300,000 that main had since added and deleted. Reclaim could drop such keys, but a merge's record of where a row came from holds until its key has history, so that would have revived old records.
A small table now probes only for its recent rows, and the history's index has `tine_from`, so the scan for replaced rows stays out of the heap.

## TRUNCATE

A new set of side tables empties a table in constant time. It is also a new schema generation, for which every view and plan is made again, and test suites truncate small tables after each test. So only a large
table gets one. The price is at the merge, where it conflicts with any write to that table in the target.

## Lookups that hashed everything

A cascade to 10,000 rows took 15 to 26 s. The general view lets the planner choose between probing the versions and hashing them, and after a `VACUUM` of an empty table it hashes. The plan is kept, so each
lookup read all that the statement had written: 800,400 index entries for 1,600 rows. Triggers had the same fault. Where an indexed column equals a constant or a variable, a second view now forbids the hash.
The cascade takes 2.6 to 4.5 s, still 8 to 16 times main, as one statement for each parent.

On PostgreSQL 15 a like fault remains. Once a table's versions are known to be empty, it takes the index on their key for a search by another column, and reads all of the branch's.

## An index that a branch adds

| Option | Verdict |
|---|---|
| Build it on main | Not built. Main's writers would pay for a fork, and its unique or failing expressions would reject their writes. |
| Copy the table into the branch | Not built. Its merge would conflict with every write. |
| Copy the indexed columns and the key into a table that has the index | Chosen |

The copy only says where to look, so stale entries are harmless and it needs no upkeep. One filling serves every earlier cut, and a later cut adds what it lacks. The statement compares the copy's snapshot with its cut,
and has a second arm for when that falls short, so a crash, an old snapshot or a row that fails the expression costs only speed.

A lookup among 300,000 rows took 25 to 34 ms. It now takes 1 ms once its plan is kept, and 4 to 6 ms inside the transaction that made the index, against main's 0.4. The first takes 0.5 s, which is the building.
The copy is shared, so it counts against no branch's limit. All of a server's have one of their own.
