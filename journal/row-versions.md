# Keeping main's old rows, and letting them go

## Problem

Main is the user's own tables, written by programs that have never heard of Tine. A fork must still read them as of
its cut a day later. So a trigger keeps what main overwrites, and three things have to hold at once: the trigger is
cheap, a reader can tell from one history row alone whether its cut sees it, and the history of a hot row does not grow
with the age of the oldest fork.

Transaction ids make the second hard. They are not in commit order, so "the first history row after the cut" cannot be
found by sorting on them. A row's `xmin` does not help either: it may be a savepoint's id, which no snapshot judges rightly.

## What a history row holds

| Option | Against it |
|---|---|
| The old row and `to`. A reader takes the first one that its cut does not see. | Every scan needs a sort or a second probe for each key, and a secondary index on history finds rows that are not the first. |
| `from` = the old row's `xmin` | Wrong after a savepoint. |
| A column on the user's table for the writer's id | Changes `SELECT *`. |
| **`from` = the `to` of the key's previous history row** | One index probe in the trigger. |

Only the last was built. With it, at most one history row of a key passes `sees(from) AND NOT sees(to)`, so history is read
like any table of versions. The probe finds the previous row by matching its `xmin` to the old row's, and falls back on
a sequence number that the trigger draws while it holds the row's lock.

A table without a key has nothing to probe by. Its history is a ledger of whole rows added and removed, and a reader sums it.

## What the trigger costs

`go test ./internal/rows/store -run xx -bench History`: server CPU for one prepared single-row update of a table with two
indexes, no fsync, plain and with the trigger in alternate batches. The machine was shared and its speed changed between
runs, so only the ratios compare.

| Trigger | Plain | With it | Ratio |
|---|---|---|---|
| As it stands (two runs) | 51 µs, 85 µs | 112 µs, 171 µs | 2.2, 2.0 |
| One probe, with the fallback moved to a function | 52 µs | 103 µs | 2.0 |
| That, and no `SET search_path` | 86 µs | 154 µs | 1.8 |
| No probe at all (wrong; a bound) | 79 µs | 146 µs | 1.85 |

The guess was that the probe dominated. It does not: most of the cost is any PL/pgSQL trigger that inserts a row with three
index entries. Neither variant was kept or committed. The first gained nothing beyond the noise, and the second gives up the usual
protection of a `SECURITY DEFINER` function.

A later variant made one probe for the key's last entry, and fell back only if that was not the writer's. It measured 1.89 beside 1.89, and was dropped too.

Under pgbench (8 clients, scale 20, fsync on, load average above 100 on 32 cores), four runs went from 1,796–2,165 to
1,068–1,414 transactions a second. Each of those transactions writes four rows and does little else. That is well above the 14–18% that a
prototype's trigger cost, and it is the largest price that main pays for Tine.

Skipping the history while no fork exists was rejected. The first cut would have to wait for every transaction that had skipped it.

## Pruning

A cut needs the first history row of each key that it does not see. Merges and the trigger need the last. The rest can go.

Testing each row against a thousand snapshots would cost more than writing it. But snapshots of one server are ordered, so those
that miss a transaction are always the first *n*. Call *n* the transaction's epoch. Some cut sees a version exactly when its `from` and `to` have
different epochs, and an epoch is one `width_bucket` over a sorted array.

Scanning all history each round would cost what is stored. A row's fate changes only when the horizon passes its `to`, or when the
last cut before its `to` goes. Both are ranges of ids, which an index on `to` finds. A node remembers its previous round in memory, and
examines everything once when it becomes the reclaimer.

`-bench Prune`: 1,000 live cuts, and in each round 4,000 Zipf updates and 20 cuts replaced.

| Rows kept for one old fork | History in all | A round, server CPU |
|---|---|---|
| 20,000 | 128,000 | 103 ms |
| 200,000 | 335,000 | 120 ms |

In a ledger, a round cancels the additions and removals that it sees. Those of different rounds cancel in a
[sweep](bugs/history-of-a-keyless-hot-row-grows-for-as-long-as-a-fork-lives.md) of the whole ledger.

Reclaim runs `VACUUM` itself once a third of a side table is dead, though [not too often](direct-writes.md#housekeeping). Autovacuum comes once a minute at best, which at the target rate is half a million
dead rows.

## A mistake

The reclaimer first took its horizon with an ordinary cut. Main copies a table before destructive DDL whenever a cut exists, and so one always did,
with no fork anywhere. Horizons are now markers that say that nobody reads through them.

## Updating rows twice

Updating the same 100,000 rows twice in one transaction on main once ran for over six minutes. The recorder's search of the history was then changed so that it cannot use the index on `tine_to`, though the slow run
was never reproduced. With that change, on a busy 32-core machine, the first update took 1.9 to 3.7 s and the second 2.6 to 4.6 s. That is one run each on PostgreSQL 15 and 18, with keys of one and two columns,
and an empty history that was fresh, analyzed, vacuumed or both.
