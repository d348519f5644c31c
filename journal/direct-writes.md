# What PostgreSQL spends on writes

## The problem

A rollout's 150 row writes, main's writers and Tine's housekeeping were over half of PostgreSQL's CPU. The aim was to halve that. A fork's writes fell by about a fifth, and the rest by less.

All figures are from PostgreSQL 18 on 32 cores that other work kept at a load of 70 to 250. Old and new ran side by side, and only figures in one row compare.

`pg_stat_statements` and `track_functions`, over 96 rollouts at 20,000 an hour, gave these wall times in the executor:

| | For a rollout | Each, µs | Of which |
|---|---|---|---|
| Update by key | 103 | 560 | The trigger 410: locks 125, storing 180 |
| Update of a unique column | 15 | 1,340 | The search for a rival 650 |
| Insert with a generated key and a foreign key | 25 | 1,510 | `nextval` 410, the key's search 370, the parent's 330 |
| Main's update of a table with four hot keys | 193 | 530 | Planning the history's `INSERT` again, 190 |

No one function stood out. The cost follows the number of expression nodes and scans that are set up, which PL/pgSQL does afresh in each transaction.

## An update as one statement

| Design | |
|---|---|
| One flatter trigger | Not built. It keeps the token, the statement that binds it, and a definer's call. |
| One exclusive lock on the branch, and no row locks | Not built. It saves four lock calls, but a branch's connections would take turns. |
| The door holds row locks | Not built. Another node's door could not see them. |
| One statement that states every constraint and its error | Not built. Every message would exist twice. |
| **One statement that succeeds or says nothing, and the general form after any failure** | Built. |

The update becomes an `INSERT … SELECT` into a view of the versions. That gives the assignment casts, and the view's check option tests the row once it has its types.
A held lock, a lost race and a broken constraint are all just failures, so waits and errors are still the triggers'. The price is a second round trip when it fails.

It serves only a statement that is a whole transaction, and that can break no constraint between rows. Inserts were left out because a second attempt would draw a second
key, and clients can see the gap. Both limits were [lifted later](shared-commits.md).

### Many rows

A row lock each would fill the lock table. Locking the table for the duration would make `SKIP LOCKED` pass over rows that nobody holds. So after 200 rows the statement takes no locks,
and at its last row tries the branch's own lock exclusively. If any other transaction of the branch has written or locked anything, the work is thrown away.

| Server CPU, ms | Triggers | Direct, closing by a function (`6b899b6`) | Direct, closing in one step | Plain |
|---|---|---|---|---|
| 43,104 inherited rows | 1,991 | 234, 341 | 394 | 289, 294 |
| The same rows again | 4,653 | 2,205, 2,976 | 871 | 280, 256 |
| 69,997 rows by a range | 4,887 | 436, 356 | 233 | 375, 342 |

These are two runs: the first compared the first two columns, and the second the middle two. A column that the branch has added is kept as text in `tine_extra`, so no view can
give it a type. Its value passes through a function that takes that type, which allows only casts that an assignment would. A backfill of 150,864 rows went from 11,766 ms to 1,243, with plain at 708.

Cascades, updates in a transaction block or with `FROM`, and backfills of a column with a length or a precision still go through the triggers.

## Quick answers for inserts

"No layer has this value at all" needs no reasoning about visibility, and is nearly always true of a new one. One statement now stores a row if that holds and its parents are plainly there.

The first version (`3e2b441`) took its locks inside the definer, and made an update of a unique column slower: 1,890 µs against 1,772. `tine_run.lock` was now called under two search paths in
turn, and planned all its expressions again each time. **A PL/pgSQL function must be called under only one.**

| Server CPU for one statement through the door, commit included, µs | Before | After |
|---|---|---|
| Read by key, for scale | 136 | 131 |
| Update by key | 1,097 | 762 |
| The same row again | 1,193 | 970 |
| Update of a unique column | 1,601 | 1,364 |
| Insert with a generated key | 1,693 | 1,447 |
| Insert with two foreign keys | 1,445 | 1,138 |
| Delete, which is unchanged | 1,031 | 1,072 |
| Update on main | 678 | 776 |

Each is the mean of 400 statements, sent to the two servers in turn, from the backends' CPU clocks. An update in a fork now costs about what one on main does. Main's
figure was 2 to 14% higher in each of five runs, probably for the trigger's further `SET`. That is the price of not planning again for hot keys.

## Commits

With one client, writing and flushing the log was 17% of the backends' samples.

| Design | |
|---|---|
| The door puts several branches' writes in one transaction | Not built then, but [later](shared-commits.md). One failure would undo the others, and each would hold its locks for the slowest. |
| **`commit_delay` of 1 ms, when another transaction is under way** | Kept for the stand-in server. At 35,000 an hour, flushes went from 197 a rollout to 132, and the server's CPU from 877 ms to 858. |

The disk was saturated, which groups commits anyway. An idle machine was not tried.

## Housekeeping

- Each `VACUUM` of a side table has every backend plan its statements again. About 20 in a run led to 200 plans of each statement, some 45 ms a rollout. A table in use is now vacuumed at most twice a minute.
- The watch for blocked DDL was planned every second, since the driver prepares no `Exec` without arguments. That was 3 ms a rollout.
- The watch for silent nodes, cuts, fences and connection set-up came to about 2 ms together in the executor, and were left alone.
- A bulk load must still write its history: to skip it, cuts would have to wait for the load. But a history that no cut can see is now truncated, not deleted row by row.
  `TRUNCATE` ignores snapshots, so it is done only when every snapshot in use is newer than the fences of the branches that could have read it.

## In all

`tine bench --rows 200000 --files 2000 --objects 2000 --rate 20000 --burst 32 --think 500ms --rollouts 96`, twice, at a load of 150 to 250:

| For a rollout | Before | After |
|---|---|---|
| Branches' backends, reads included, ms | 645, 624 | 602, 572 |
| Main's writers, ms | 191, 237 | 185, 222 |
| Tine's own connections, ms | 38, 28 | 32, 25 |
| Flushes of the log | 212, 222 | 154, 150 |

What remains is mostly what any write costs: a commit, an index entry for each of the user's, and on main the history's row. `nextval` is still 320 µs.
