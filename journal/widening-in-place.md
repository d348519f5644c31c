# A wider column, with no copy

## The problem

PostgreSQL lengthens a `varchar` without touching a row. Tine took every `ALTER COLUMN TYPE` for the loss of the table, and copied it to the history under `ACCESS EXCLUSIVE`, at 10 µs a row.
An independent test (a model's) stopped main for 22 s among two million orders with one merged widening, which `--lock-limit` did not count. Row hosts then copied the table twice over.

The rows need no copy: every row that an earlier cut sees fits the old type. What is hard is the type. An earlier fork must still refuse a long value and report `varchar(20)`, while it reads a column that is now `varchar(100)`, and by its index.

## Options

Only the last was built. The others were judged by reading PostgreSQL's source.

| Option | Against it |
|---|---|
| Earlier forks cast to the old type | `x::varchar(20)` of a wider column is a function call, so every live rollout would lose the index. For `numeric` it fails on rows that the fork does not even see. |
| Keep the side tables narrow, and have new forks cast | Those casts are free, but the side tables cannot hold the new values. |
| Retire the side tables, and let their live view read the next set as of the change | A union with a condition is not flattened, so joins lose their indexes. Hosts would still copy the table. |
| Make the cast a bare relabelling, by hiding the row of `pg_cast` while the view is parsed | It would do the same to the user's own casts in that text. |
| **Widen the side tables in place, and make an earlier cut's views under the earlier modifier** | Writes `pg_attribute` twice in the transaction that makes them |

A modifier is used only when a statement is parsed. The executor checks a column's type, and not its modifier. So a view that was made before the widening goes on as it was, and nothing has to be dropped: no fork notices.
A view that is made afterwards for an earlier cut would take the new modifier, so `tine.show_types` gives the side tables the cut's own for the length of that transaction. Every write of a fork passes through a view's row type, the direct forms too.

A managed main may not write its catalogs, but no fork reads there. It uses `ALTER TABLE`.

Whether a change only widens is decided from the two types, and not from the absence of a rewrite: a virtual column or a table with no partition is narrowed without one. The rehearsal's verdict is checked again after the real statement.
`pg_upgrade` parses every view again, so the generated ones are put out of use after it. That is done on main's server only.

## Measured

100,000 rows, one node, three cores of a busy machine, one run each. A writer's longest wait was 0.04 to 0.06 s for a widening on main, and 0.10 to 0.15 s for a merged one. That is what a new column costs. The copy of the same table had taken 0.9 s.

## What it does not cover

`varchar` to `text`, and `timestamp` to `timestamptz` under UTC, change the type itself, and the executor does check that. One generation or the other would have to read through a cast in every generated form, and could not use the
direct writes. Those changes [copy the table ahead of the lock](main-stays-ordinary.md#a-copy-ahead-of-the-lock) instead.

PostgreSQL gives the column's indexes new OIDs, and Tine names its own after those. So the side tables' copies, and a row host's, are built again, concurrently where they are large. Renaming them would spare that.
