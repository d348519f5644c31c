# A true EXPLAIN

## The problem

"Add the missing index" is checked with `EXPLAIN`, by the agent and by its grader. A fork's own plan reads three layers and names main's indexes. So it named one that the fork had dropped, and never one that it had added.
It was then refused wherever it would mislead, and on every row host, which is where forks run at scale.

## Options

The planner takes a table's pages from the length of its file, and an index's likewise. No setting or statistic replaces that, and Tine loads no extension.

| Option | Against it |
|---|---|
| Plan over main's table, as [an outline](mains-plan-chooses.md) does, and rename what the plan shows | It has none of the fork's indexes, columns or tables. Through a view the plan also loses the query's aliases. Not built. |
| Lend main's table an index in the catalogs, in a transaction that is rolled back | It writes the catalog rows of a production table, and does nothing for an added column. Not built. |
| Empty tables that point at main's files, or at sparse ones | The planner reads an index's ends, and a mistake would drop main's files. A sparse file needs a shell on the server. Not built. |
| Temporary tables | No plan over one is parallel. Not built. |
| Lasting copies that siblings share | The second `EXPLAIN` would be quick. But they lack uncommitted rows, need reclaim, and hold one branch's rows where the shared role can read them. Not built. |
| **Unlogged copies, which the session makes from its own views and rolls back** | Chosen |

The copies hold only what the branch can read. So `ANALYZE` can measure every node, which on the layers would count siblings' rows. Views, and functions that the planner would inline, are copied with them.
An immutable function stays so, where the branch's own copy is made stable, and therefore still matches an index on it.

A read-only transaction can make no table, and the tools that give a model a database use one. There the node plans on a connection of its own, as the branch and with the session's settings.

## Large tables

Past 64 MiB the copy takes every so many blocks of each layer, by ranges of `ctid`, and is given the true number of rows. Whole blocks sample a clustered column badly: 450 rows were expected for a value that has 1,000.
So the copy takes main's statistics of the inherited columns, unless the lineage has written a tenth of the rows. A private copy would keep its old ones as long.

## Results

`TestExplainIsThatOfAPrivateCopy` compares 25 statements with a plain database, costs included, after main and a sibling have both moved on. They cover views, inlined functions, indexes on the user's functions, partitions, inheritance, extended statistics, writes and all four formats.
All agree, once the plain indexes have been rebuilt and `Heap Fetches` is left out. Ten changes of schema agree on a row host, without costs.

One such `EXPLAIN`, of 6,000 rows with three indexes, took about 0.12 s on a busy machine. A sample of about a sixteenth of 200,000 rows chose a scan or an index as the whole table did for five conditions, with rows within half of the estimate.
No table of 64 MiB was timed, and no join of sampled tables was compared.

## Wrong guesses

- `CREATE TABLE AS` seemed the cheap way to fill a copy. It extends the file in large steps, and the planner counts the blank pages: a scan cost 154 against 129, and one join changed its plan.
- A cast from the copy's row type to the branch's would have let a function take a whole row. Tine notes every new cast as main's, so the statement took itself for outdated and was run again without end. The argument is now written as `ROW(t.*)`.
- The fill first ran with sequential scans on, to keep the rows' order. With no statistics of the versions, the planner may then scan them for each row. Turning off index-only scans keeps the order as well.

## What stands in the way

- Each `EXPLAIN` builds all of a table's indexes, used or not, and the copy passes through shared buffers.
- A sample has too few pages, so its scans seem cheap. Only a file of the true length would mend that.
- Nothing can vacuum an uncommitted table. The planner is told that all pages are visible, but a measured index-only scan fetches each row.
- Rows that main has changed since the cut come last in the copy, which lowers a column's correlation.
