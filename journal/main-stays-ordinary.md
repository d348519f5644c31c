# What Tine adds to main's locks

## The problem

Independent tests (models') found five ways in which Tine stopped main for far longer than PostgreSQL would. Each earlier release had mended a few such by their shape. So a judge came first: `test/locks`.
All times here are single runs on three cores of a busy machine.

## The judge

A time says little in CI, so it counts. A writer stands in the change's way, and a second queues behind the change. What is logged between the first one's commit and the second one's turn was done under the lock.
Its first form counted from the first wait to the end, and so took the copy that follows a rehearsal for locked work. Buffers come from `pg_stat_statements`, which cannot split one statement, so they are not judged where a statement copies ahead.

## A widening

See [widening-in-place.md](widening-in-place.md).

## A copy ahead of the lock

Any other conversion, and `DROP TABLE`, still needs the old rows. They went into the history, under the lock.

| Option | Outcome |
|---|---|
| Fill the history ahead of the lock | Not built. If the statement then does not come, those rows show twice. Row hosts would pull each as a write. |
| Trade files with a twin, as `TRUNCATE` does | Not built. It would make `DROP TABLE` and a rewrite free, but main needs the files again in every other case. |
| **Fill a twin ahead, and catch up from the history** | Chosen. Reads, hosts and reclaim knew twins already. One that is not taken is dropped like a kept column that was a wrong guess. |

For `varchar` to `text` on 20,000 rows, a merge now logs 0.3 MB under its lock, which is less than for 2,000, where the table is too small to copy ahead (1.3 MB). The statement still takes as long as the copy, and needs the room.
The first catch-up left the join's order to the planner, which knows nothing of a new table, and could have read all of it under the lock.

## A migration cost the square of its length

Forty changes of type on empty tables took 45 s. There were four causes, and the report had found one. Each took "all that this transaction has locked or written" for "all that this statement has changed".

| Cause | Now |
|---|---|
| A rehearsal took every column that the transaction had written for converted | Columns are compared with what the rollback has left. |
| Tine's own drop of a trigger counted as a cascade, after which every locked table was described again: 1,830 descriptions for 60 statements | 60. A cascade says what it dropped, and a locked table is looked at only if it held one of those. |
| After any `DROP`, every locked table counted as disturbed: 5,250 descriptions for 400 statements | Only those that lose something |
| Each of Tine's own statements looked at the grants of all that the transaction had made | Only of its own objects |

Three queries also read whole catalogs for each statement. Without them, sixty `ADD COLUMN` took 1.2 s in place of 2.9. A hundred changes to `timestamptz` took 6.9 s; with only the first cause mended, sixty took 10.4.
The first guess, to forbid hash joins in those queries, made one of them four times slower.

## What each statement costs

A profile of `ADD COLUMN` is flat: some 400 nested statements, of which starting the executor is a quarter. Three costs stood out, and two of them grew with the server.
A recursive query that only `ALTER TYPE` needs cleared its hash tables for every statement, though its filter was false. Each `ALTER TABLE` read all of the server's locks, and looked up every table, in case one had been attached or detached.
Without those, a statement among 1,000 tables took 29 ms of CPU in place of 45, in one run each.
The first guess was that the 32 regular expressions which PostgreSQL keeps compiled were being evicted. That was 4%.

## Autovacuum

PostgreSQL ends an autovacuum for a waiter that has reached `deadlock_timeout`. Tine's waits ended sooner, or had raised that timeout.
Cancelling the worker needs a superuser, and waiting longer would stop the writers meanwhile. So `tine.dismiss_vacuum` first waits in the vacuum's own mode, behind which no writer queues, and lets go at once. That works on a managed main too, in a second.

## A backfill

A merge that adds a column and fills 40,000 of 200,000 rows took 13.4 s with `--combine`, all under the lock. The update itself was 3.4 s. Judging the rows took 5.6 s, since it was done twice, each time first in the quick form and then in full.
Two checks of `NOT NULL` took 0.9 s for columns that both sides had checked.

The rows are now judged before the lock. Under it, only the keys that main has written since are judged again. A merge that is refused takes no lock at all.

## One table's migration held up every merge

A merge must know which tables its source has written, and asked each table's versions, which an open migration holds. So did diffs, reclaim and status.

| Option | Outcome |
|---|---|
| Note each branch's tables as it writes | Not built: a cost on the hottest path, for a rare event. |
| Note them when a mirror is copied | A prototype. It serves only forks on row hosts. |
| The holder lists the writers, and another connection commits the list | Merges did so. An engineer's transaction has no other connection. Removed. |
| The holder inserts the non-writers, and others see whether an insertion of theirs waits | Not built. A timeout has other causes, and a wrong "no" loses rows. |
| **The holder takes advisory locks that spell a filter of the writers** | Chosen. They are seen at once, and end exactly with the lock. |

The filter has 729 bits, since the server's table of locks is small. A false "may have written" only waits, as before. Past 1,500 writers, or in a transaction with one snapshot, there is no filter. Main's server seldom has many where there are row hosts.

## Merges and main's other keys

There were three causes.

- Every write of a file read the record that says whether a branch has written, and every merge renews that record. So each waited for each merge, and then ran again. Nobody asks that of main, so its writers no longer read it.
- Every write decoded the staged merge's lock: 0.6 s for 200,000 objects. The last large one is now kept decoded.
- One entry of the log revealed the whole merge: 3.2 s for those objects, on busy cores.

| Option for the last | Outcome |
|---|---|
| Write the versions in several entries, all with the first one's stamp | Not built. A cached view that has passed that stamp would never fetch the rest. |
| **Reveal in steps, each an ordinary change** | Chosen. The target is closed meanwhile, so nobody sees a part. A revert needs the list of stamps, since other writes lie between them. |

Only objects go in steps, each with its past. A reader that meets a held key runs on before it waits, and half a tree could mislead it.
With these, the longest wait for another key during that merge fell from 3.3 s to 0.35 s, in one run each.
That case loads archives, whose objects share blobs. With a blob for each, staging and giving up were still one entry each, which counted every reference.
Now each step counts its own as it arrives, and stays where it is until it is revealed. Those of a merge that is given up are left to the sweep.

| `BenchmarkAWriterBesideALargeMerge`: longest wait, in seconds | Staging | Giving up | Revealing |
|---|---|---|---|
| Before | 2.56 | 4.89 | 0.09 |
| After | 0.23 | 0.10 | 0.08 |

A merge's files are still staged and revealed in one entry each.
A write still waits if it adds a name to a directory to which a staged merge adds one, since both set its times.

## Main's writes beside 30,000 merges an hour

`tine bench merges --count 125 --over 15s`, on 300,000 rows and 30,000 files and objects, with three nodes on 32 idle cores. The target is a p99 that at most doubles, and it is **missed**.

| p99 in ms, without and with merges | Rows | Files | Objects |
|---|---|---|---|
| On the disk | 33, 100; 47, 81; 28, 69 | 42, 60; 10, 50; 30, 72 | 10, 70; 18, 68; 15, 49 |
| In memory; the first and last on a crowded host | 13, 111; 21, 114; 12, 92 | 6, 62; 8, 45; 8, 47 | 7, 78; 7, 44; 7, 81 |

The medians do not move. The first guess was the one disk that all the processes sync, and the second row shows that it was wrong. Then each wait of one run was logged:

| Wait | Times in 15 s | Ms |
|---|---|---|
| For a staged merge's lock, or at the branch's gate | None. Six writes read a key that a closed merge held. | |
| A sweep of main's shard, 1,024 keys in one entry, and several in a row | 60 | 18, and up to 48 |
| Revealing a merge | 106 | 6, and up to 15 |
| Another node's answer, when its lease is recalled | 13 | 16, and up to 27 |
| A transaction of rows, with no slow statement or lock in PostgreSQL | 140 | 29, and up to 99 |

The longest waits of files and objects were behind sweeps, whose reviews a narrow cut has made dearer. Main's now take 96 keys. That was not measured again.
The last two rows look like pauses of whole nodes, perhaps for the collector, and were **not traced**.

## The judge, by the clock

Each of 18 kinds of change ran once on main and once by a merge, on 10,000 and 100,000 rows. All but these kept within the target, with a writer waiting up to 0.2 s on main and 0.4 s for a merge:

| Missed | Plain | With Tine |
|---|---|---|
| A backfill of 20,000 rows with an index, on main | 0.33 s | 1.04 s |
| The same, merged | 0.43 s | 2.02 s |
| A merged `varchar` to `text`, on the smaller table | 0.001 s | 0.52 s |
| 200 new columns in one transaction, on main; merged | 0.01 s | 2.3 s; 5.3 s |
| 200 widenings, likewise | 0.01 s | 5.5 s; 9.4 s |

Under autovacuum, plain PostgreSQL's writer waited 1 s, main's 0.05 s, and a merge's 0.9 and 1.2 s. That run had a thousand tables by then, and whether they were the cause was **not traced**.

## What stands in the way

- **Each statement still costs some 20 to 70 ms to follow:** a description, a view, a trigger function, and for a conversion three tables and their indexes. So 200 statements hold their first table for 4 to 14 s, and the target is half a second.
  Following once, at the commit, would help only where statements share a table. `--lock-limit` counts them.
  Following an additive statement after its commit, at the next cut, would take it out of the lock. But a row host could then pull rows before it knew their new column. It was not built.
  The check of what the planner may call still grows with the tables: 5 ms a statement at 1,000.
- **A landed row costs about three times a plain update's:** its history, its origin, and reading the version. Only landing the column first and the rows afterwards would take those out of the lock, and then the merge is not atomic.
- **A statement that follows another in its transaction copies under that one's lock.** A script could be read ahead, but an ORM sends one statement at a time.
- A table with no key, a partition and a change of key on main are still copied under the lock.
- A table's new side tables inherit a marker for each key that has history, under the lock. That grows with the history, and `--lock-limit` counts it for a conversion, but not for a table that lands whole.

## History under merges that can be reverted

See [history-under-reverts.md](history-under-reverts.md).
