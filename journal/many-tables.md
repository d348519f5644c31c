# What each table and sequence costs

## The problem

With 2,000 tables a fork took 24 ms and a merge of one row 381 ms, and with 100,000 cuts besides, no round of pruning ended. `pg_stat_statements` and a profile of the node showed five separate causes.
All figures are from a machine at a load of 80 or more on 32 cores, so the ratios say more than the digits.

## A cut read, described and stored every sequence

The hope was to note only those that had moved. But nothing says which have. `nextval` logs once in 32 draws, `setval` fires no trigger, and the statistics come seconds late. A reading taken afterwards is no use either: if it differs, the value at the cut is lost.
So **a cut must look at each**, which is a lock and a buffer. For 4,000 that took 4.5 ms of the cut's 30. The rest was a lookup in `pg_class`, JSON, and compressing 112 kB.

Now one *tally* holds all the readings, and a cut stores its tally's number and the readings that differ.

| | Before | After |
|---|---|---|
| A fork with no sequence, and with 4,000 | 3.1, 34.5 ms | 2.1, 14.7 ms |
| A fork with 2,000 tables, the medians of three runs | 29.6, 30.2, 31.0 ms | 14.5, 15.0, 12.6 ms |

In one session, the bare look at 2,000 sequences and their files took 5.1–5.9 ms, and all that a cut does with them 6.8–7.9. So a fork will not come within 1.5 times that of a small database, short of an extension in the server.
Before PostgreSQL 18 a sequence that has never been called still needs a query. Row hosts still pull each cut's readings in full.

## A merge asked every table, and compared every pair

| With 2,000 tables, `tine merge` of one row; the medians of three runs | ms |
|---|---|
| Before | 420, 497, 505 |
| No query for a table whose versions have no page (`tine.written`: 128 to 15 ms), and the tally | 195, 178, 177 |
| Sequences are matched by a map, not by a search for each | 131, 118, 125 |

The builds were not timed alternately. What is left is linear: `tine.written` 15 ms, five digests of the schema 10 ms, and the cut 8 ms.

## Pruning sent all cuts for each table

One call, `tine.due`, now looks into one index of each side table that has a page, and says what there is to judge. A table is sent only the cuts of the branches whose versions it must judge, and one with nothing due is sent nothing.
With 10,000 cuts, four rounds in which 198 tables were each written once cost the node 1.67 s of CPU before and 0.71 s after. Leaving out the statements for origins and indexes that a table lacks made that 0.58 s. With two tables both cost 0.2 s.

The look is still paid for each table that holds anything. The server's counts of writes could spare it, but they come late and a crash resets them, so each table would need a horizon of its own. That was not built.

## An idle round at 90,000 cuts

The cuts were snapshots of eight forks, and each table had one row of history. Each figure is the least of four to six rounds, from `pg_stat_statements`.

| ms in PostgreSQL | 20 tables | 20 tables, 90,000 cuts | 2,000 tables, 90,000 cuts |
|---|---|---|---|
| `tine.due` | 2 | 2 | 223 |
| `tine.prune_markers` | 1 | 52 | 58 |
| Looking for tables to vacuum or empty | 1 | 1 | 40 |
| The audit's `tine.suspects` | 5 | 5 | 307 |
| Rounds in 12 s | 6 | 5 | 4 |

So rounds end, and cuts and tables add where they used to multiply. The largest part was not pruning but the audit, which started a query for each table. With that function inlined, three alternate runs of it
took 464, 447 and 350 ms before, and 100, 108 and 113 after. A round still costs about 0.2 ms for each table that holds anything.

## A row host searched all of Tine's objects for each table

After each migration a host lists main's types, and that read `pg_depend` without `ONLY`, and so all of the unindexed table that [inherits from it](../internal/rows/store/sql/install/conceal.sql). It also asked of every relation whether an extension owns it.

| The first fork after an `ADD COLUMN`, until its first answer | 50 tables | 800 |
|---|---|---|
| Before | 170 ms | 1,963 ms |
| With `ONLY` (another run) | | 530 ms |
| And asking last about extensions | 76 ms | 261 ms |

The largest part left is reading the new generation's whole catalog.

## A second reader

Read the tallies, and drew, restarted and set 50 sequences at random between 60 forks. After half had been discarded, each of the others showed every sequence as main had at its cut.

A later reader took the change to pruning, and found no fault. This is from reading, with no new trial.

- **Nothing needed goes.** A branch whose cuts are not sent would look as if it had none. Both statements that delete versions are confined to the branches whose cuts they get.
- **No table is passed over for good.** `tine.due` looks into the same spans and branches as the statements that it spares. If a table fails, the round does not count, and the next covers its spans.
  A table without a key is swept whole only when its removals have grown, and they grow only in a round in which it is due.
