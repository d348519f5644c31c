# An old fork's reads

## The problem

A fork reads main's live index, and probes the history for each row that is newer than its cut. So its 20 latest orders cost all that main has inserted since, at 10 µs a row. The standard rollout is too short to show that.

## Where an index ended

Any value that no row of a cut exceeds lets the scan start there. Only the last of these was built.

| Who finds it | Against it |
|---|---|
| The cut | A fork would pay for each index. |
| The first query that needs it | That query still takes seconds, once for each cut. |
| Reclaim, by taking `max` every round | It is sound for all earlier cuts, but a bulk load just after a fork is inside it. |
| **Reclaim, by going down the index past what each new cut does not see** | It is late by two rounds, and costs main a probe for each row that was appended after a cut. |

One pass serves all of a round's cuts, since a row that a later cut does not see, no earlier one does. Only tables with new history are looked at.

The first draft bounded live rows alone. But an insert leaves its key in the history too, so a search of that by key would have passed over as many entries. And on a row host, a row that main has since changed may still be live.
So the pass merges both layers, and an end is a fact about the cut, true on any server at any time. Hosts pull main's. A stale reclaimer can write no wrong one: whatever a kept cut sees stops the pass for every later cut too.

A table of 50,000 rows, to which main added 200,000 after the fork. Each is the best of up to 30 executions in one run, at a load of over 100 on 32 cores.

| ms | Before | After | A new fork, before and after |
|---|---|---|---|
| `ORDER BY id DESC LIMIT 20` | 2,108 | 0.17 | 0.30, 0.17 |
| `ORDER BY created DESC LIMIT 20` | 2,319 | 0.29 | 0.21, 0.23 |
| `max(id)` | 2,231 | 0.14 | 0.17, 0.21 |
| `id > x`, 20 rows | 234 | 0.27 | 0.22, 0.33 |
| `created > x`, 20 rows | 189 | 0.32 | 0.38, 0.26 |

After two million, and 27 s for reclaim to pass them, those five took 0.32, 0.28, 0.24, 0.37 and 0.42 ms, which was 0.8 to 1.6 times a new fork's.

With a second bound PostgreSQL takes a range for narrow, and reads it by the index however wide it is. That is why only columns that tend to follow the heap's order get one. One stray row with a huge value defeats the end, and costs only time.

## A hot row's versions

The history keeps a version of a hot row for each cut, and its copies of main's indexes hold them all under one value. Ten such rows, 3,000 cuts:

| ms | The oldest fork | One in the middle | The newest |
|---|---|---|---|
| **As it is** | 2.87 | 1.68 | 0.12 |
| Those indexes end with `tine_from`, and the query bounds it | 0.78 | 0.69 | 0.56 |

The commit "Take tine_from off the history's mirrors again" removed that. All cuts share one plan, and each end of the history needs another index: `tine_to` for a new cut, `tine_from` for an old one. The planner made a bitmap of both, so everybody paid for the whole of one,
and new forks are the common ones. It also had a first page read 3,000 rows in `TestAPageCostsWhatItReturns`. Ending them with `tine_to`, the obvious guess, would do nothing for an old cut, since every version ends after that.

This is a search for the intervals that hold a point. A b-tree can do that if it has, for each version, the smallest aligned block of transaction ids that holds both its ends, and the query lists the dozen blocks round its cut.
That was not built. It would put an expression into each of main's writes, and a dozen descents into every fork's index read.

### Both ends in the index

That trial had only hot rows in the history, so the planner used the index on `tine_to`. Once main writes other rows too it uses the mirror, and then a *new* fork pays for every version as well. And what costs is fetching each from the heap, not its index entry.
On a plain table, with 10,000 versions of each of ten rows among 200,000 others; the best of 40:

| The mirror ends with | Oldest cut, ms | Middle | Newest | Bytes an entry |
|---|---|---|---|---|
| Nothing | 8.31 | 7.12 | 6.23 | 10 |
| `tine_from, tine_to` | 0.11 | 0.31 | 0.54 | 16 |
| **`tine_to, tine_from`** | 0.66 | 0.32 | 0.06 | 16 |
| The aligned block | 0.10 | 0.10 | 0.08 | 12 |

Blocks are flat, but a cut must list those of each transaction that was open at it, which may be thousands, so every fork's read would pay for other rollouts' open writes. The cost to an insert was lost in the noise for all four.
Rows that one transaction wrote share an entry there. Without that an entry has 16 bytes more, and none is shared.

Through a door, with 10,000 cuts. Each is the best of 20, in three runs of one build and then three of the other, at a load of 100 to 200.

| ms | Oldest fork | Middle | Newest |
|---|---|---|---|
| By an integer index, before | 10.8–12.0 | 10.9–11.5 | 10.3–16.1 |
| After | 0.72–0.78 | 0.38–0.56 | 0.32–0.41 |
| Ten cold rows, before and after | 0.11 | 0.11 | 0.11 |
| By an index on `text`, before; after | 11.3–11.5; 14.8–20.5 | 10.5–10.9; 14.4–19.3 | 9.8–14.7; 11.7–18.1 |
| A range of the key, before; after | 22–57; 19 | 9–11; 8–9 | 0.2; 0.15 |

**The last two are not solved.** A `text` value may fill main's index entry to the last byte, so a wider mirror could fail main's write. `varchar(600)` and less are served. The key's own index lacks `tine_from`, and cannot be dropped while it is rebuilt.

## A deep fork's keys

Zipf reads by key at depth 30 were slow because the door composed no answers for a lineage with over 4,096 versions of a table. Fetching more at once would tax every short rollout.
So once a family has made 128 reads without them, it fetches up to 65,536, which each branch is charged for.

500,000 rows, with up to 300 written at each level. Fresh forks took turns at 10,000 prepared reads. Each figure is the mean of the fastest 95%, against depth 1 in the same run.

| | Before | After |
|---|---|---|
| Depth 30 | 2.97, 2.60, 2.72 | 1.04, 1.01, 1.04 |
| After 1,000 checkpoints and resets, with one write between each | 1.05, 1.00, 1.02 | 1.01, 1.00, 1.00 |

Past 65,536 versions of one table, reads go to PostgreSQL as before.

## A second reader

Read the ends, and compared 14,295 answers of old forks with what main had given at their cuts: `max`, first pages in each order, open ranges and outer joins, on five kinds of column, one with nulls.
Meanwhile main appended, lowered and deleted its greatest values, changed keys, truncated, rewrote a column, and detached and attached a partition, with plain and deferrable keys. None differed. That was on main's server only.
