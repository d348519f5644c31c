# Overlapping merges

## Problem

Merges into main took turns from their first read to their last commit, so the rate was one over a merge's time, and that time grew with load.
Three clusters ran `tine bench merges` side by side at 30,000 an hour, on 32 shared cores at a load average of 70. Release 0.2.0 and the code before this change managed 7.2 and 7.3 a second, and
their queues grew for as long as the run lasted. Separately, a merge of one row that came a second after one of 300,000 waited 9.0 s for it.

Most of a turn was the rows. A standard merge sent about 40 statements, nearly all in two round trips each, and the server spent 12 ms planning them and 25 ms running them.

## Options

| Option | Result |
|---|---|
| Only make a turn shorter | Built, and kept. It moves the limit and leaves the queue behind a large merge. |
| Batch several merges into one transaction | Not built. A prototype of the rows' part saved a quarter of the CPU at 8 to a batch. One conflict or slow member would fail or hold up the rest, and a revert finds its rows by their transaction's id. |
| Let a shard stage several merges | Not built. Every write to main would be checked against each one's locks, for a step that takes one commit. |
| **Prepare rows first and together, and take turns only at the shard** | Chosen. |

## Why it is safe

To the database, another merge is a writer like any engineer, and the checks already allowed for those: row locks, and a last look at main's history for keys that changed meanwhile.
Files and objects are judged first, in an optimistic transaction that commits once the rows are prepared. If its reads are stale by then, it runs again.

What does not commute is the plan. Two winners of one prepared branch would each bring that branch, and a table without a key would get its rows twice. So the manifest lets a merge go ahead only if no
earlier one brings a branch that its source knows, nor the reverse. A merge that has been decided still counts until it finishes. Its receipts are in the manifest by then, but its rows
may not be showing, and the next winner's foreign keys would miss them.

Three things had relied on the order.

| Was | Now |
|---|---|
| A shard refused a paused coordinator by the highest id that had ended | It also keeps the few lower ids that the manifest has not finished. Each ending names them. |
| A repeated reveal returned the latest merge's version | Each merge's is kept in that list. |
| Ids rose in the log | A merge that was overtaken takes a new id as it commits. |

The old order had a deadlock that no store could see: an application held a row and waited for a staged file, while the merge waited for the row. Staging files last removes it.
The price is that rows stay locked while leases on the target are recalled.

The cut for a revert used to be taken while main was closed. It is exact from the moment the rows are prepared, so it is now taken while the shard stages.
A merge with no rows no longer asks the database to commit nothing, which had cost one more commit with main closed.

## Round trips

A merge that breaks no rule needs no answer but "none". So the checks of keys go in one message, those of constraints in a second, and the writes in a third.
If a check finds anything they run again one by one, to build the report. Merges that fire triggers or call the user's functions still send each statement alone.
Plans are not kept: each statement has its snapshots written into it.

## What went wrong

The first version judged files on a cached view, as every write does. When the rows then conflicted, the merge ended without checking that view, and the report left out files that conflicted too.
The model test caught it on all four seeds.

## Figures

`tine bench merges` on `tine dev` with PostgreSQL 18, 200,000 rows and 30,000 each of files and objects of 500 bytes at the median. The machine had 32 cores, shared with other work.

| Run | Load average | 0.2.0 | Before | After |
|---|---|---|---|---|
| 30,000 an hour for 10 s, side by side, median / p99 | 70 | 1,532 / 1,679 ms | 1,434 / 1,704 ms | 160 / 283 ms, before the round trips were cut |
| The same for 21 s | 160 | 4.8 / 22.0 s | 5.6 / 22.4 s | 0.5 / 4.0 s |
| The same, alone, three runs, p99 | 150 to 300 | | | 0.49, 0.65 and 4.0 s |
| One at a time, side by side, median | 100 | 238 ms | 215 ms | 175 ms |
| One row, a second after 300,000 | 120 | | 8,992 ms | 172 ms |

Main's own writes could not be judged at such loads. In the first run their p99 went from 108 to 214 ms with merges, and from 124 to 181 ms at 0.2.0; in later ones it rose 2.5 to 22 times, with writers that had fallen behind.
Samples of `pg_stat_activity` during one of those had them waiting for the log and the CPU, and no lock among the fourteen commonest waits.

## The merge that took 71 s

One merge on six machines took 71 s, across a database server's loss of power and a node's partition. It has not been explained. In a four-minute medley on one machine the slowest of 541 took 10.5 s, all of it a frozen primary.
Reading the path for waits with no deadline found one: a connection that was being dialled when its server fell silent waited up to two minutes, unless the URL had a `connect_timeout`. That is fixed,
but the checker's URLs have one. Calls to a shard give up after a minute, which fits the figure, but they also end when its leader changes. A node now logs any step of a merge that takes over 10 s.
