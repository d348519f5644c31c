# Reading large tables in a branch

## The problem

Reports and test oracles join and aggregate whole tables. In a fork they took 3 to 4 times main's time, and the worst 16. Only a scan of one table ran in parallel,
and PostgreSQL keeps no statistics for a `UNION ALL`: it takes every column of one to have 200 values.

## Method

`tine bench queries` times 19 statements in main, in a *fresh* fork, and in a *written* one, taking turns. In the last, both the fork and main have changed one row in 200 of each large table.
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

What remains, at 4 to 6 times main, are joins that main drives from a few rows through an index. Their sizes are overestimated, and the planner charges the building of the hash to each
pass of an inner loop. Neither was confirmed from the plans. A function could hide that cost, but it would give any text that ran as the role the keys of main's later rows.

## First pages

After main had rewritten a table, `ORDER BY id LIMIT 20` tested every live row and found none visible. A second search, of the history, would have bounded the first, but each scan costs a short read about a tenth more to set up.
Instead a rewritten row counts towards the bound if the row that it replaced has the same values in the columns that the query compares. That adds no scan.
It does not help where main has changed those columns, or added rows ahead of the page.

A table with no key was a union of subqueries, which no index can order: its first page took 38 times main's time, and 199 once main had added rows. It is now one flat union, less the places that a function finds cancelled.
Old live rows and the branch's own skip that call unless the lineage has removed something. The page takes 1.5 to 1.8 ms against 0.4, most of it planning. Once the branch has deleted a row, the call reads the whole table, as before.

## Rows that came and went

Counting a fork's 100 jobs hashed the 300,000 that main had since added and deleted. Reclaim could drop such keys, but a merge's record of where a row came from holds until its key has history, so that would have revived old records.
A small table now probes only for its recent rows, and the history's index has `tine_from`, so the scan for replaced rows stays out of the heap.

## TRUNCATE

A new set of side tables empties a table in constant time. It is also a new schema generation, for which every view and plan is made again, and test suites truncate small tables after each test. So only a large
table gets one. The price is at the merge, where it conflicts with any write to that table in the target.

## Not done

An index that a branch adds to an inherited table still speeds nothing up. Building it on main would slow main's writers for a fork's sake, and copying the table into the branch would make its merge conflict with every write.
