# Indexes that a fork adds

## The problem

An agent's migration adds a column, fills it and indexes it. `scripts/bench-statements` showed that everything after that cost a scan: 100 to 1,000 times PostgreSQL's time at 100,000 rows, and growing with the table.
The side index held only main's live rows, only of main's columns, and served only a `SELECT` with constants. After a backfill, even a lookup by an old column read all the fork's versions.

The floor is a lookup by one of main's indexes through the door, about half a millisecond.

## Where the fork's own rows are indexed

| Option | Against it |
|---|---|
| A partial index on the shared versions, for each fork's index | Every sibling's write tests every such predicate, and each build waits for all open writers. Not built. |
| One GIN index on all added columns | It serves equality of text only, and nothing for old columns. Each backfill pays, indexed or not. Not built. |
| Maintain the side index in each write | Six write paths and the merge would all have to know it, and one that forgot would give a wrong answer. Not built. |
| **Copy committed versions in batches, and read the rest** | Kept. No write knows of it. What is missing is known exactly, so a late or failed copy costs only time. |

What has been copied of a branch is a set of transaction ids, kept as ranges. One horizon would not do: some rollout always has a transaction open, so the backfill would stay beyond it. Ids are the branch's own server's, so a mirror needs nothing special.
The rest is found by a new index on the versions, `(tine_branch, tine_from)`. That is this design's price, and every version pays it.

Main's history is copied too. So once the keys are known, all three layers are read by key.

## Order and joins

| Option | Against it |
|---|---|
| Show the planner a view that is driven by the entries | A join's value is not passed into a union's arm that has a join or a condition, and the arm for an unfilled index counts in every cost. Not built. |
| Search the entries for each outer row | While the index is unfilled, that is a scan for each row. Not built. |
| **List the outer table's values first, and search once** | Kept. The outer table is read twice. |

For `ORDER BY … LIMIT n`, any n rows that the query wants give a bound. Each layer's entries are walked in order until they have given so many, and the bound then becomes one more condition.

## Results

Milliseconds for a statement at 100,000 rows, on PostgreSQL 18: the best and worst of three rounds, with the two builds side by side at a load of about 130. No other change touches these steps.

| | PostgreSQL | Before | After |
|---|---|---|---|
| A lookup | 0.09 | 0.4–0.7 | 0.3–0.5 |
| A first page | 0.1 | 114–118 | 0.7–2.0 |
| A join | 0.3 | 98–131 | 1.0–4.2 |
| An update, with its commit | 1 | 13–17 | 1.8–2.7 |
| After a backfill: a lookup by the added column | 0.2 | 36–60 | 0.6–0.7 |
| By an old one | 0.1 | 20–29 | 0.6–1.3 |
| An insert under both, with its commit | 1.5 | 53–237 | 2.1–102 |
| The first lookup, which copies main's rows | 2 | 181–298 | 142–247 |
| The first after the backfill, which copies those | 1 | 40–68 | 348–386 |

At a million rows the old times grow tenfold: 1,011 ms for a page, 982 for a join, 98 for an update, 415 and 188 for the two lookups, and 641 for an insert. The new ones, at three times the load, were 2.7, 3.6, 7.2, 1.0, 4.2 and 5.1.
Each copy then takes about two seconds or more, and statements scan meanwhile.

In the worst round the inserts stalled on both builds, which was not explained. The medians are 74 and 3.0.
Two times PostgreSQL is out of reach for such short statements: they are now within a millisecond of it, of which the door's hop is about half.

## Siblings

Each sibling that ran the migration had a schema of its own, and so copied main's column again: 1.5 s for a million rows, and 10 GiB in all would soon be spent. An index of just one of main's columns is now kept with main's generation.
Main's schema bounds the number of those, so no object need ever be dropped. Their users are counted, and one with none is emptied when room is short.
Other indexes stay each lineage's own, since untrusted forks could define any number of them.

## Waiting for the copy

The first statement waited two seconds and then scanned, as did all until the copy was done: 45 s at 21 million rows. One that did not fit was never built, and nobody was told.
That statement was then made to wait, as `CREATE INDEX` would have. But a task that times its query after adding the index was charged for the build, and could meet a timeout that was meant for queries.

So the statement that adds an index now fills it, before it changes the schema. The copy is another transaction's, and takes main's rows and the committed versions. What the same transaction has written is left to the first query.
The price is that a migration pays for indexes that its rollout never reads, as it does on PostgreSQL, and for one that it then rolls back. Siblings that add the same index on one of main's columns still pay once.

Three cases were silent: no free turn among a node's two, a table with no key or a partition, and an expression that runs the user's code. Each now gives a warning. `CREATE INDEX` waits five seconds for a turn, since branches must not wait on each other without end.

A subquery's table can use one too, if the statement only reads. That began as a repair: `max(at)` had been [spelled](mains-plan-chooses.md#the-walk) as a subquery, and went from under 400 rows read to 29,261.

## Wrong guesses

- The first fill after a bulk write found nothing to copy, since that write had itself just asked. A node asks once a second, so a lookup can read all the new versions for that long.
- A walk for first rows passes over all that main has since written ahead of them. Past 5,000 entries it gives up, and the query scans as before.

## With each other feature

The tests are in `rewrite/sideindex_test.go`.

| Feature | Outcome |
|---|---|
| Fork, snapshot, reset | A child uses what was copied of its ancestors. Tested for forks. |
| Merge, revert, rebase | What lands has a new transaction's id, which is in a gap. No test of its own. |
| Row hosts | Each has its own. `scripts/bench-statements` with `DEV_FLAGS=--row-hosts=1` compares the answers. |
| Reclaim | A dropped branch's entries go at the next fill, and the table with its schema. A shared one gives way once its users have gone, which is tested. |
| A crash, a failover, a restore | The tables are unlogged, and an empty one covers nothing. Tested by emptying them. |
| Upgrade | Format 6 adds the index on the versions. |

## A second reader

A set's unique check read the entries in one statement and the gaps in the next. A fill that committed between them moved versions out of the second's sight, and **a duplicate was stored**. They are now one statement: `TestASetFindsADuplicateThatIsBeingCopied`.

About 80 statements agreed with PostgreSQL over collations, `citext`, enums, arrays, nulls, outer joins, partitions, descending and partial indexes, and changes of an indexed column's type.
Answers stayed those of a plain scan through merges, a refresh, a reset, a rebase, the draining of row hosts, and main's `TRUNCATE` and changes of type.
