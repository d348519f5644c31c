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
Staging is still one entry, which counts each blob's references. So is giving a staged merge up.
A write still waits if it adds a name to a directory to which a staged merge adds one, since both set its times.

## What stands in the way

- **Each statement costs 20 to 70 ms to follow:** a description, a view, a trigger function, and for a conversion three tables and their indexes. So 200 statements hold their first table for 4 to 14 s, and the target is half a second.
  Following once, at the commit, would help only where statements share a table. `--lock-limit` counts them.
- **A landed row costs about three times a plain update's:** its history, its origin, and reading the version. Only landing the column first and the rows afterwards would take those out of the lock, and then the merge is not atomic.
- **A statement that follows another in its transaction copies under that one's lock.** A script could be read ahead, but an ORM sends one statement at a time.
- A table with no key, a partition and a change of key on main are still copied under the lock.
- A table's new side tables inherit a marker for each key that has history, under the lock. That grows with the history, and `--lock-limit` does not count it.

## History under merges that can be reverted

Each such merge keeps a cut, and with frequent merges those keep nearly every version that main has overwritten. That levels off only with the window, and the manual now gives the size.
A revert needs far less: the versions of the keys that its merge wrote. But it also reads the cut for a foreign key's parents, for marks and for whole tables, and [reclaim may not change its answer](reclaim-and-reverts.md).
The way forward is a second class of cut, for merges that change no schema, by which pruning judges only the keys that have a revertible merge in their history. It was not built.
