# Forms inside views and routines

## The problem

[Main's plan chooses the form](mains-plan-chooses.md) only for a client's own query. A view's copy and a function's are made once, for all statements and all branches, and read through the general views.
So did a cursor, `PREPARE` and `MERGE`. One piece of advice also served all values of a parameter. The judge had none of these, and now has 18.

Buffers after the fork's backfill of 55,000 of 100,000 orders. "Before" is the same build with `TINE_SLOW_PATHS=steered`, so this is the gain of the routines' advice alone. Views, cursors and values have no such switch, and were not measured before.

| | Plain | Before | After |
|---|---|---|---|
| A trigger that reads the latest order and the least key | 19 | 15,155 | Within its bound; 133 at depth 30 |
| A page through a view, in PL/pgSQL | 74 | 6,551 | 209 |
| A first page by `EXECUTE` | 4 | 6,441 | 90 |
| A function that claims a job | 39 | 6,390 | 147 |

In the drained fork, the walk alone left that page at 166,275 and the job at 25,301. Noted starts made those 265 and 145.

## Views

| Option | Against it |
|---|---|
| A copy of the view for each piece of advice | The outline would need copies too, and a view in a view one for each pair. Not built. |
| **Write the view out as a subquery, before the outline is made** | Chosen. Its tables are then the statement's own, and nothing else changes. |

The first translation still names the copy, so its errors and rights are as before. A view is left alone wherever its text could mean something else in the statement: it is a barrier, it has an owner's rights,
it finds names by the path, or a routine has a variable with the name of one of its columns. PostgreSQL 16 and later print a lone table's columns bare.

An independent test (a model's) found that a relation in a view could have the name of a block's label, or of the function, and its column that of a variable. Only the first part of each name had been looked at.

The first test of answers met a division by zero that PostgreSQL does not. `WHERE n <> 0` and an outer condition on `1 / n` each had a [guard](branch-isolation.md) of its own, and the walk's plan joined those in the other order.
A copy of the view could have done the same. A result's guard now waits for its query's too.

## Routines

| Option | Against it |
|---|---|
| Choose by the text, as for `ORDER BY … LIMIT` | That is the guess which the rule replaced. Not built. |
| Copies for each lineage's length and each table's size | Every caller, trigger and writer would be copied with them. Not built. |
| **Ask once, as the copy is made, with unknown values** | Chosen |

Five things followed from a copy's lasting.

- **Nothing can run it again.** A client's walk has an arm for each layer, and is translated anew for a longer lineage. This one has four, and a fifth that sorts whatever lies beyond. Shortcuts keep a busy lineage within three.
- **Its tables may grow.** Under 5,000 rows the plan is asked for with scans, sorts and merge joins off, which gives the index that would serve.
- **The session may not be free to ask,** as when the text of an `EXECUTE` is translated. So Tine's own connection asks, as the branch role, and each call of the user's functions becomes an unknown value. That also keeps a recursive function from asking about itself.
- **A [noted start](drained-queues.md) cannot be switched on later.** The walk always has the bound, and until there is a note that is the least value of the type. The note is among the copy's needs, so the door renews it for any statement that may reach the routine.
- **A `LIMIT` may be a variable,** which the planner takes for a tenth of the rows. It then read all of a small joined table: 3,292 buffers against 73. So such a walk's test of visibility is written to seem rarely true, which gave 206.

A statement whose every table has an indexed equality, and no `LIMIT`, asks nothing. That is most of what triggers run.

## Values

To ask for each new value would cost every short query a round trip, and nearly every real foreign key has a few heavy values. So a node keeps main's statistics of the compared columns,
and advice is kept by the order of magnitude of the rows that the values select. A lookup by an indexed value now asks only if that is 32 rows or more.

The plan for a rare value searches its index and sorts. The fork's generic plan was free to follow the page's order instead, through the whole table. Such a search is now a walk of main's index, whose fence keeps the other order out.

## Peers

In the order of the key, all that can hide a row is next to it in the merge. So there the fence's window, which was never computed, now finds the nearest layer that has the key, and no row needs a search.
That holds only if no condition can part the versions of a key, so the key's equal values must be identical: not `numeric`, nor text in a collation of the user's.

A range of keys is now walked too, for that reason. With 55,000 orders rewritten, a sum over 9,000 keys went from 18,716 buffers to 712 after main's updates, from 46,110 to 1,094 after the fork's, and from 60,733 to 1,141 at depth 30. Plain's is about 300.
A batch of 50 at depth 30 came within its bound. Hashing all that hides such a range had been tried first, and gave only 27,717 to 18,716: the planner still chose to search.

In one run on a busy machine, a range of 20 cost the server 217 µs at depth 1, 238 at depth 2 and 254 at depth 30. The join with `LIMIT` was not timed again, and nor was this change alone.

## Ancestors in a scan

A scan searched for a nearer version of each of an ancestor's. The usual case is a large prepared parent under a small fork, so the search now goes the other way, from all layers but the farthest. The survey says when those are few.
At depth 30, `group/all` went from 173,366 buffers to 19,456, against plain's 4,559.

## What stands in the way

33 of 594 cells are listed at or over a bound. In 19 a scan reads the history or the versions too, and so grows a little faster with the writes than the bound allows.

Twenty-two queries that Django 6.0 and SQLAlchemy 2.0 had compiled, and eight generated from a new seed, ran once in four states. No answer was wrong, and 9 of 120 cells missed.
A million orders, with 550,000 updated by main, ran in that one state: 2 of 36 missed, both scans. The first try had 21 cliffs, because the judge had stopped the audit before it could index a large history. **A real main has such a window** after `CREATE INDEX`, in which forks scan the history.

| Left | Measured | Why |
|---|---|---|
| A walk of another index than the key's still searches for each row | 120 rows of a range: 392 against 7 | What hides a row is elsewhere in that index. |
| A page of one product's orders by time, after main's appends | 2,675 against 67 | Not traced. Main's plan is for main as it is now, and the cut's end bounds only the index that leads with its column. |
| A page of orders with no items, after main's appends or the fork's deletes | 6,081 against 3,150, and 412 at a tenth of the writes | Not traced |
| A wide range of rows that main has deleted | 11,345 against 298, in the small shop only | Main's plan counts under 5,000 rows, so nothing is surveyed. |
| The door's fetches at depth 30 | 4,584 against 8 | Not looked at |
| A skewed column in a routine or `PREPARE` | Not measured | Its value is not known when the form is chosen. |
| An added index, from inside a view or a routine | Not measured | Its search takes the lineage as parameters. |
| Conditions on the result of an inlined function | Not measured | Its body is advised alone. It could be written out as a view is. |
