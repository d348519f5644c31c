# Writes as sets

## The problem

Inside a transaction every row went through a PL/pgSQL trigger, and past 256 locks it also inserted a row of `tine_run.spilled` for each lock. With 6,000 rows, a key, a unique column and
a foreign key, `COPY` took 940 ms against PostgreSQL's 63, a `DELETE` 642 against 3, and a cascade 1,223 against 9. The floor is the insert of the versions: 4 µs a row with four indexes.

## Where the rows wait

| Option | Against it |
|---|---|
| The direct form, with the door running the general one on failure | A `COPY` over 4 MB cannot be sent again, and a second run draws from sequences twice. It needs a seal, so no function could use it. |
| Insert into the versions, and check afterwards | `COPY` takes no updatable view. And a check of the end state accepts `SET n = n + 1` on a unique column, which PostgreSQL refuses. |
| **Gather the rows, check, store, and on any doubt give them to the triggers' code** | Kept. Every error still comes from the old code, and the door does not change. |

An `INSERT` or `COPY` goes to an unlogged table, whose statement trigger gets the rows in order. An `UPDATE` or `DELETE` passes them on by `RETURNING`.
The first 64 rows go singly. So a small statement fails exactly as before, and pays for no set.

The price is in a statement that fails after those. All its rows have been computed by then, so a later row's own error comes first, sequences have moved on, and `COPY` has lost the line.
The [last section](#a-second-reader) takes most of that back.

## Locks

| Option | Against it |
|---|---|
| Lock the branch or the table | In a transaction that would stop other sessions' unrelated writes until the commit. |
| A spilled row for each lock | That was much of the old cost. |
| **One row with a multirange of all the hashes, under an exclusion constraint** | Kept: 0.4 to 0.7 µs a lock. Others look there only while a set is held in their branch's table. |

If another transaction already has a lock in the table, the set takes its locks one by one, and still checks and stores as a set.

A wait for a row is a wait for the whole transaction once its savepoint has been released, as the door's always is. So a waiter was not freed by `ROLLBACK TO`, which is still true of spilled locks.
A waiter for a set therefore moves to an advisory lock after 100 ms.

## Results

Milliseconds for 10,000 rows, in a transaction on PostgreSQL 18: three runs by turns, with sets off and on in one build, on a machine with seven times more to run than it has cores. The fork's times include its commit.

| | PostgreSQL | Row by row | As sets |
|---|---|---|---|
| `COPY` | 93–158 | 1,448–1,605 | 170–256 |
| `INSERT … SELECT` | 99–113 | 1,561–1,994 | 223–297 |
| `UPDATE`; with a join | 62–102; 74–101 | 623–728; 707–981 | 136–152; 133–156 |
| A backfill of an added column | 56–81 | 399–470 | 124–165 |
| `DELETE` | 5–6 | 1,239–1,592 | 91–113 |
| A cascade from many parents; from one | 11–19; 7–13 | 2,353–2,867; 1,614–1,910 | 157–172; 157–194 |
| `CREATE TABLE AS` | 8–9 | 286–356 | 121–196 |
| `INSERT … SELECT` with a `serial` key | 17–27 | 1,460–1,818 | 612–737 |

With 30,000 rows, the first four took 1.1 to 2.5 times PostgreSQL's time at a load of 80, and up to 6.2 times at 450.
Of a `COPY`'s 360 ms in sets, 120 store the versions, 40 take locks and 20 find parents. The rest is in steps of under 8 ms each, and in planning.
The last row is left to a branch's `nextval`, at about 45 µs a draw, which no set shares yet.

A statement of three rows pays for the steps that it does not use. The server's CPU for an `UPDATE` went from 400–545 µs to 455–715, for a `DELETE` from 510–560 to 545–663, and for an `INSERT … SELECT` from 361–432 to 313–530.
A small cascade stayed at 1,300. A write by key does not take this way.

## Wrong guesses

- A failed check falls back, so a check with a misspelt variable gave right answers, and a cascade at 200 µs a row. A test now counts the locks that each kind of statement takes.
- The old row of an `UPDATE` was looked up after the set had been stored, and so seemed unchanged. An `ALTER TABLE` then missed its pending trigger events.
- A cascade cannot follow its set at once. It would remove a child that an earlier row's `NO ACTION` must still find. It is queued as one event.

## A second reader

The error had to be the first faulty row's.

| Option | Against it |
|---|---|
| Check `NOT NULL` and `CHECK` as each row is gathered | It would then hide an earlier duplicate. Not built. |
| Go row by row once the statement has drawn from a sequence | Tried, and dropped. By the table above it costs a `serial` key 2.4 times the time. And PostgreSQL's own `COPY` buffers: after a duplicate in line 101 of 300, its sequence gave 301 and the fork's 102. Siblings share main's sequences anyway. |
| **Run the statement again row by row** | Kept. It costs a write that succeeds one notice, and one more for each set; in a transaction, an `INSERT … SELECT` now takes a savepoint, as an `UPDATE` does. Neither was timed. One that fails is computed twice. |

The door does so if the error came while rows were being gathered, or to find a `COPY`'s line. It does not look for a line after a draw, since new values could make a right collision go away.
It never sees an error that a handler catches, and keeps no `COPY` that is prepared or over 4 MiB. Those stay open, as `sql/D-failed-bulk-write-has-run-past-its-first-fault`.
The same comparison showed that a `COPY`'s context named the generated writer in place of the table.

About 80 other bulk statements on a row host met domains, composites, generated columns, swapped values, and foreign keys that are deferred or refer to their own table. None that was accepted gave a wrong row, nor did the merge.
Four writers committed 1,176 transactions of sets, single rows and savepoints in 20 seconds. No increment was lost, and none of 34 cuts had a duplicate or an orphan.

## Serial keys and partitions

A branch's `nextval` finds its position, counts its share, checks that main has not set the sequence back, and tells the door. That is 50 µs, and 140 on a row host.

| Option | Against it |
|---|---|
| Remember the last draw in a setting, and skip the lookups | The notice, the peak and the tally remain, at about 18 µs by the profile. Not built. |
| Draw a block ahead | The unused end is a gap that PostgreSQL would not leave. Not built. |
| **Leave the key out until the set is known, and draw just so many** | Kept. The first and the last take the old way. A statement that could see its keys early, as by `RETURNING`, cannot use it. |

Partitioned tables had been left out only for caution. One more check, that each row has a partition, was all that they lacked.

Milliseconds for 10,000 rows, as the best and worst of three. Each line has just one of the two changes.

| | PostgreSQL | Before | After |
|---|---|---|---|
| A `serial` key | 25 | 512–816 | 109–201 |
| A `bigint` identity | 27 | 448–663 | 69–154 |
| Into partitions | 23 | 619–948 | 102–182 |

## Triggers that only edit their row

Many tables have a trigger that sets `updated_at`, and it sent each backfill row by row. A body that has only `IF`, assignments to `NEW` and `RETURN NEW`, with no query and none of the user's functions, cannot tell a set from single rows.
It runs as each row is gathered, and the columns that it may assign count as the statement's own when constraints are chosen. Any other body keeps the old way.

For 10,000 rows, the servers' CPU for an insert fell from 640 to 160 ms, and for an update from 1,170 to 400. Those are medians of three, in two runs of which the later was the more loaded.

A second reader found that an `UPDATE … FROM` which came to a row twice fired such a trigger twice, since a set drops the second only once it is gathered. That showed as a false error, or a counter that ran double. Those statements go row by row again.
Loads that raced `setval`, in the fork and on main, drew no key twice.

## Upserts

`ON CONFLICT` went row by row, at 35 to 64 times PostgreSQL's time by an independent measurement (a model's).

| Option | Against it |
|---|---|
| Teach the set's own function to find rivals and assign columns | A second implementation of `SET`, with its casts, and of waiting for a rival. Not built. |
| Gather all the rows first | A small statement that fails would have computed, and drawn, for all of them. Not built. |
| **Leave the rows after the 64th to a generated function in the user's own terms** | Kept. It runs an `UPDATE` and a plain `INSERT`, which are translated like any function's and go as sets. If they fail or do not add up, it runs the upsert as written. |

A proposed row is checked before it is left, since PostgreSQL checks one that it then keeps out. A key that comes twice is found by the outer statement, which alone sees all the sets.

Milliseconds for 10,000 rows, half of which conflict, in a table of 100,000 with a second unique index. One run each on a busy machine, and the first two columns' forks were on a row host.

| | PostgreSQL | Row by row | PostgreSQL | As sets |
|---|---|---|---|---|
| `DO NOTHING` | 100 | 3,254 | 65 | 244 |
| `DO UPDATE` | 242 | 2,092 | 174 | 331 |

The first version passed every comparison and gained nothing: the binder calls a node that it has not met unknown, so each clause seemed unfit. The test that counts locks found that.

Still row by row: a table with triggers, partitions or a key to itself; a clause with `WHERE`, a parameter, a subquery or a volatile call; a partial or computed arbiter; and `RETURNING xmax`.
