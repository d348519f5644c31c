# What real clients do to the SQL door

## The problem

In the fair rollout the door composed none of its 1,000 reads, and PostgreSQL was the largest cost. `pg_stat_statements` showed why.

- The driver asks for integers, numerics and dates in binary, and rows are held as text.
- While any transaction of a branch had written, all its reads went to PostgreSQL.
- Every write counted as running the user's code, so 114 of a rollout's 121 transactions began by wiping their backend.
- Each of main's transactions met another client's backend, and discarded its plans: 76 plans for 76 runs of each statement.

## What each change gains

All figures are CPU ms for a rollout, from 256 fair rollouts on three million attached rows, with caches that start cold, no mounts and pauses of 300 ms. Each run has one change turned off by
`TINE_SLOW_PATHS`, in turn with a run that has none. The machine's load was 90 to 550, and runs of one build differ by a tenth. Each number is one run.

| Turned off | PostgreSQL: with it | Without | Nodes: with it | Without |
|---|---|---|---|---|
| All of these | 501, 508, 562 | 764, 768, 792 | 591, 571, 610 | 554, 551, 551 |
| Binary results | 517, 541 | 619, 613 | 531, 547 | 526, 518 |
| Reads beside an open write | 562 | 608 | 610 | 586 |
| Direct writes in a block | 501, 508, 562 | 540, 552, 501 | 591, 571, 610 | 616, 576, 544 |
| Main's plans: its backends alone | 56, 73, 100 | 128, 163, 195 | | |
| Statements that leave a backend clean: the branches' backends alone | 294 | 430 | | |

The last also ends a writer's own answered reads and later direct writes, so it overlaps those rows. The third run without direct writes had half the load of its partner, and came out ahead:
their gain on this rollout is not shown. PostgreSQL's CPU fell by a third, and the nodes' rose a little. A third of the nodes' is the SQL door, and most of the rest is files, objects and Raft.

## Binary results

| Option | Against it |
|---|---|
| Hold a second copy of the rows in binary | Twice the memory, which is what limits the hit rate. Drivers also mix formats in one row. |
| Use the driver's encoders | They promise the value, and not PostgreSQL's bytes. |
| **Make the binary form from the text, and decline any odd spelling** | Kept. The test compares bytes, at the edges of each type and in three styles. |

It gains less than expected, since these tables do not fit: a composed read waits for 0.4 fetches, and a fetch costs PostgreSQL about what the read would have.
It also showed a table being fetched whole about 25 times in a run, since the guess of its size was four bytes a column. The planner's width is now used, and each attempt must be earned 32 times over.
Together with no reading ahead after an eviction, that took the fetching connections from 199 and 239 ms to 143 and 164. The first alone gave 155 and 184.

Passing reads through at a low hit rate was not built further. A query that needs more than one fetch for each answer already is, and at 0.4 composing still wins.
Sums, and order by date or text, are left to kept answers. The two aggregates send PostgreSQL 60 reads a rollout, by estimate 2% of the cost, and text needs a collation.

## Reads beside an open write

A write's marks arrive with its answer, long before its commit. So only the rows that they name can differ between sessions, and the rest can be answered, to the writer too.
Nothing may be loaded or kept about those rows meanwhile. Writing its test showed, by reading, that `SET TRANSACTION` was accepted after a read that the door had answered. The server is now told of the read first.

## Direct writes in a block

They run in the savepoint that the general form needed anyway. The commit lock would have made the rest of the transaction deaf to cancels, so it is left to `COMMIT`.
A version from the same transaction is removed and not closed, or two would end at one instant. An insert that draws a key keeps the general form, since `ROLLBACK TO` would lose the record of its draw.
In three pairs the backends' CPU for pgbench's transaction fell from 1.90–1.96 ms to 1.59–1.68 by the simple protocol. A prepared new order showed no gain.

## Plans on main

A function's plan can hold one client's time or settings only through an immutable function, a literal such as `'now'`, or code that changes settings. Plans are now discarded only if main has any such code,
the last client ran more than queries, or the settings differ. The wipe itself stays, since it is what undoes code that the door cannot read.

## Not built, or not measured alone

- Answering `BEGIN` in the door would save a round trip in four, but `now()` would be later than the client's `BEGIN`.
- The check and the lock before a commit are now one statement, which reads a counter and not the fences. The check took 21 ms of a rollout. The change was not timed alone.
- The carrier of shared commits was taken for a client of main, and discarded its plans for each load. An earlier pair put that at 95 to 127 ms of a standard rollout. The fair one shares no commits.
- A custom setting that `ALTER ROLE ALL` gives to backends costs 2 ms at each wipe, in `tine_run.unset`. That spoiled the first profile, and is now as rare as wipes are.

## What a second reader found

All of these were compared with plain PostgreSQL: 14,000 statements with random literals, 145,000 steps of four sessions on two nodes, 3,640 binary results in ten styles,
and a short workload each by asyncpg, JDBC and node's `pg`. No row differed. 175,000 reads that raced three writers saw nothing stale or uncommitted.

| Found | Outcome |
|---|---|
| A writer's answered read took no table lock, so another session could `TRUNCATE` the table in mid-transaction. | After a write or savepoint, the first read of each table goes to PostgreSQL. The figures above are from before this, which gives back some of the gain of reads beside an open write. |
| On main, a function's `E'\tnow'` gave another client's time. The search for such literals reads the source and not its values. | Code with an escape or a continued string has its plans discarded. |
| With the fast paths off, one script hung. Past 256 locks, `ROLLBACK TO` does not wake a session that waits. | Open, as in 0.5.0 |
| A read before the first write, and a write of no row, may lack their table locks. | [Mended](loose-locks.md) |
| An `UPDATE` of no row accepts a constant that does not fit. Of two faults, the other may be reported. | [Mended](bugs/first-fault.md) |

The first test of the lock passed by luck: psycopg prepares a statement at its sixth run, and that one run went to PostgreSQL.

The carrier's plans were then timed alone, with two builds in turn. Each fork updates one of 12 rows, a few far more than the rest, at a load of 80 to 160. The figures are PostgreSQL's CPU ms for a write.

| | Writes that shared a commit | With the change | Without | Discards without it |
|---|---|---|---|---|
| 24 forks, 6,000 writes | A tenth | 0.69, 0.68, 0.69 | 0.66, 0.68, 0.74 | 13 to 32 |
| 96 forks, 24,000 writes | A third | 0.49, 0.60, 0.53 | 0.50, 0.52, 0.50 | 160 to 218 |

It ends the discards, but they were too few here for any gain to show. The standard rollout was not repeated.

The comparisons with PostgreSQL found one more fault. A direct write in a block noted no deferred check, so a later `CREATE INDEX` passed where main gives `55006`. Such writes take the general form.
