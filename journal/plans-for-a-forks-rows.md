# Plans for a fork's own rows

All branches share one plan for a statement, and one set of statistics for a table's versions. Both are usually made while there are hardly any.

## A search took the wrong index

Once reclaim had vacuumed the versions to none, each row's unique check read all of its branch's versions through the index on the key, and the next load of 15,000 rows took seven times the first.
Both indexes begin with the branch, and with one row expected they cost the same. Cascades and a client's lookups had the same fault.

| Option | Against it |
|---|---|
| Mend the statistics after a vacuum | Autovacuum and users write them too, and a table where each branch has one row ties in the same way. |
| Force the index by `ORDER BY` | It serves Tine's own searches, but not a view. |
| Begin the indexes differently | Every side index must be built again at an upgrade. |
| **Add a condition that is costly, and that the right index's predicate implies** | Kept. The planner drops it from that index's plan alone. It is never evaluated. |

With sets turned off, two loads of 600 rows read 180,300 index entries without it, and under 5,000 with it. A table with no key has mirrors with no predicate, and keeps the fault.

## ANALYZE did nothing

A join of two loads of 20,000 rows was a nested loop, 440 times slower than on main, until reclaim next analyzed the versions. Now a fork's `ANALYZE` does so, in its own transaction, so that uncommitted rows count.
The join takes 82 ms against main's 25, with its translation, in one run on a busy machine.

It has every sibling plan again, so it runs only if the branch has four times the versions that the planner expects of it, and 200 more. Choosing the form for large tables instead would not help: without statistics that expects one row too.

## A unique index that the fork added

Main's table lacks the index, so each check scanned it: 17 times an insert's cost at 300,000 rows. The side index that queries use now gives the check the keys to look at.
A hundred inserts take 134 ms under the fork's index, and 179 ms under main's, in one run.

The check still reads the branch's own versions of the table, and so does any lookup by a column that the branch added. Those need an index on the shared versions, and none was built:

- One for each fork's index would be maintained by every sibling's write.
- One for "the next added column" needs fields that siblings name alike. They are random, so that merges can tell columns apart.
- One GIN index on all added columns would serve equality. It must be built concurrently, and each backfill would pay for it. It looks the best.

[A later change](added-indexes.md) copies the versions into the side index instead.

## A second reader

Forks on a row host added a plain unique index to 40,000 rows, and a partial one on an expression. Single rows and sets then tried values that a parent had written, and that main had changed before and after the index, a refresh and a rebase.
Every answer was right. A duplicate that a merge, refresh or rebase brought was a conflict.
