# The order of a MERGE's rows

## The problem

A fork's `MERGE` became one write for each `WHEN` clause, so rows went clause by clause. A row trigger, or a unique value that passes from one
row to another, shows that. A refusal covered only a top-level `ORDER BY` without `LIMIT`; a limited source, or a nested or temporary view, gave a false error or another order.

## Options

| Option | Result |
|---|---|
| Draw rows from each clause's `WITH` query in turn | Not built. Only `OFFSET n` takes the nth row, which is quadratic. A merge join reads one row ahead, which makes that write early, and a trigger that skips a row makes one draw do two. |
| Collect all writes, sort them and apply them in a function | Not built. It needs a second copy of each table's triggers, and draws defaults out of order. |
| A real `MERGE` on the view that takes the writes | Chosen. PostgreSQL 17 allows it, and the view's triggers needed no change. |

A real `MERGE` follows its join's plan, and a hash join may go by the target. So a query pairs the rows and sorts the pairs, and the `MERGE` only
looks each one up by its key. `= ANY (ARRAY[…])` keeps it from hashing, and an `INSERT` clause that never applies keeps the pairs on the outer side. Pairing first also
keeps the user's `ON` under the usual guards. `NOT MATCHED BY SOURCE` would need a full join, so it is done apart.

It is used when the order could show or the source has one. Otherwise the clauses stay, since they need no lookup for each row. A key without an index, as of a
table that the fork has made, costs a scan for each row, so there both must hold. A temporary table takes the statement as it is.

Before 17, and for views and tables without a key, the statement is refused if the order could show and any query under its source sorts.
That is wider than before: `LIMIT` and `DISTINCT ON` count now. A temporary view's query is unknown to a function's copy, so a check at run time refuses any.

PostgreSQL itself keeps a source's order only if its plan does. `merge_rows.sql` turns hash and merge joins off to compare with it.

## A second reading

`NOT MATCHED BY SOURCE` as a match was wrong: such a clause saw the source. So `SET v = v + 1` was ambiguous, `s.v` was accepted, and `RETURNING s` gave `(,)` for null.
Those clauses now follow the `MERGE` as writes of their own, as they do when no order shows. Their rows still come last. In 28 races of a row-by-row `MERGE`
with another transaction's write, at two isolation levels, the tag, error and rows were PostgreSQL's.
