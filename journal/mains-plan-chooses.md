# Main's plan chooses the form

## The problem

[The judge of cost](a-judge-of-cost.md) listed 113 cliffs in seven states, and its two other states had 62. They had four causes.

| Cause | Example | Buffers, against plain's |
|---|---|---|
| The form was guessed from the text | A join to a list of two keys counted as a scan, and from 50,000 changes on it read the table | 206,378 / 6 |
| Each layer was filtered before the merge | A merge needs the first visible row of each layer. After a backfill main has none near the start, and the search for it passed over all | 169,135 / 4 |
| A union has no statistics, and the versions' are everybody's | Siblings' backfills turned a page into a sort | 402,749 / 137 |
| What a fork deletes stays in main's index | The next job of a drained queue | 167,615 / 4 |

The last has [its own entry](drained-queues.md).

## The rule

A statement whose text gives a key or an indexed value for each table is translated as before. Any other is first planned over main's own tables, as an **outline**: a query that finds the same rows, and writes and locks nothing.
Each use of a table then takes the form that matches its node in that plan.

| The node | The form |
|---|---|
| An index scan that may stop early, or feeds a merge join | A **walk** of that index |
| A scan of the table that is expected to stop early | A walk of the key |
| Any other search | A probe for each row, with no choice of hashing |
| Any, if the plan reads 5,000 rows in all | [Surveyed](large-queries.md). The keys that are hashed never outnumber those rows, and only a table that main scans is `Joined`. |

Gone are `narrows`, the form `first` with its function `alike`, and the threshold of 20,000 rows for a survey. One threshold is left: nothing is asked while every table has under 256 rows, so test suites pay no more for their first runs.

### Asking

| Option | Verdict |
|---|---|
| Plan on one of Tine's own connections | No. Planning runs the user's immutable functions, there with Tine's rights. It would also miss temporary tables. |
| A generic plan, which needs no values | No. `LIMIT $1` is taken for a tenth of the table, and `id > $1` for a third. |
| `EXPLAIN` as a statement of the session | A failure would abort the client's transaction. |
| **A function in the session, with the values written in** | Chosen. It catches any failure, waits 100 ms for a lock, and keeps none. |

A plan names the innermost view's table, and numbers its namesakes in an order of its own. So each use carries a condition that is always true, and is found again in the node's filter.

Advice is kept for a minute, for all branches. That is the old problem of the generic plan: a walk that suits `status = 'paid'` reads the whole index for a rare status. So a plan is kept only for its own values if it scans a table,
stops early and also filters, sorts a range for a page, or has found a condition false. The last two were missed at first. A benchmark that gave no values was planned for nulls, and then sorted all of a deep fork's versions for a minute.

## The walk

It merges the layers' index entries first, and asks which are visible afterwards. So it costs what lies between the start and the last row returned, in all layers, and nothing beyond. Three things stood in the way.

- **The versions' index begins with the branch**, so `= ANY (lineage)` gives no order. Each branch now has an arm of its own. [An earlier try](row-views.md#not-solved-a-join-with-limit) failed because a condition that is pushed into
  an arm does not fix the index's first column. It does if it is written in the arm, with the arm's own `ORDER BY`. The number of arms is part of the translation.
- **The planner pushes every condition into the arms**, which brings back the search for each one's first row. `OFFSET 0` would keep out the index's own conditions too. But PostgreSQL pushes a condition past a window function
  only if it is on the columns of `PARTITION BY`, and then drops a window function that nothing reads. That makes a fence with chosen gaps, at no cost in the run.
- **A subquery is planned for its total cost**, for which a sort often wins. A `LIMIT` inside would stop the pushing, and turning sorts off takes two more statements for each run. Instead each arm has a null of type `char(10485760)`.
  Nothing reads it, but its width stays in the estimate, and any sort seems to spill.

The last two lean on the planner's habits, which are the same in 15 and 18. If one changes, only the cost does, and the judge will say so.

PostgreSQL turns `min` and `max` into first rows only for a bare table, and a guard keeps `(a, b) = (SELECT … LIMIT 1)` from an index. `shape.Spell` writes both out beforehand. The second becomes a join to a materialized query, since a loop that ran it again would lock another row.

## Joins

The walk alone left a page with a check of permissions at 607 buffers against 137: the planner expected 89 rows, and so read all of a small table into memory. With a larger one that would be a cliff. So where two tables are not read by key,
the statement is planned without each of hash joins, merge joins, materializing and sorting that main's plan does without. That takes three more statements a run, and removed that cell in every state. Statements that lock rows or call a volatile function
are left alone, since a loop could run their subquery twice.

## What each step gained

Cells that miss a bound, in the quick judge on PostgreSQL 18. Buffers are with 55,000 of 100,000 orders written.

| Step | Cells | Example |
|---|---|---|
| Outline, walk and probes | 63 to 15, in three states | `page/first` after a backfill: 169,135 to 71 |
| Row searches spelled out; an unknown bound is not taken for a third of the table | 6 of those 15 | `queue/delete`: 50,947 to 41 |
| A table that main keeps much of is never probed for what hides it | None, but 37 times the bound became 1.2 | `group/all` after main's updates: 206,640 to 6,847 |
| Main's methods only | 3 | `rails/permitted`: 607 to 335 |
| [Noted starts](drained-queues.md) | 15 to 5, in the drained fork | `page/first`: 167,608 to 69 |
| Asking once whether the lineage has any version of the table | 2, after main's updates | `group/range`: 327 to 209 |

In all, 175 cells missed a bound or came near, and 19 miss one now. The queries of the catalogs were mended apart from this. Seed 7 with 30 new generated statements had 8 misses in 270, none of which grows with the table or by half with the writes.

`tine bench queries` at 60,000 orders, one run of each build on a busy machine, as multiples of main:

| | Fresh, before | After | Written, before | After |
|---|---|---|---|---|
| The 22 reports | 1.35 | 1.31 | 1.85 | 1.75 |
| The cheapest vendor, which an indexed constant had kept from the survey | 11.1 | 2.1 | 11.4 | 2.3 |
| Scans | 1.30 | 1.11 | 1.53 | 1.62 |
| A table that main has rewritten | 1.95 | 1.64 | 9.3 | 7.3 |

Server CPU in µs, from `BenchmarkStatements`, in one run:

| | Plain | Depth 1 | Depth 2 | Depth 30 |
|---|---|---|---|---|
| A range of 20 | 47 | 218 | 254 | 293 |
| A join with `LIMIT` | 199 | 468 | 525 | 549 |

So depth 30 costs that join 1.17 times depth 1, where the target is 1.1. What is left is the second arm, and the rows that ancestors hide.

## What stands in the way

[Later work](forms-inside-code.md) took in views, routines, skewed values, wide ranges and ancestors' versions in a scan, and spared a walk of the key its searches.

| Left | Measured | Why |
|---|---|---|
| A row that another layer has rewritten costs 3 to 7 buffers, and plain PostgreSQL's a thirtieth of one | 60 rows at depth 30: 455 against 7 | Each is a descent of another index. A walk of the key could instead compare neighbours in the merge. |
| A scan reads the history as well | Up to 1.24 times the bound on growth | The rows are there. |
| Main's plan is for main as it is now | An open range counted 30,000 rows that main had appended, and was surveyed | One guess from the text remains for that: such a range is surveyed only if it is grouped. The outline should have the cut's ends instead. |
| A walk passes over a pruned history's dead entries once | 1,044 entries, and then 38 | As in any table before its vacuum |
