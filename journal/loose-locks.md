# Table locks that only a door knows of

## The problem

A transaction holds `ACCESS SHARE` on what it has read, so `TRUNCATE` waits for it. In a fork that lock is an advisory one, which the read takes as it runs. Three things had none:
a read that the door answered, a transaction that had parked, and, for `ROW EXCLUSIVE`, a write that found no row. `LOCK … NOWAIT` beside each succeeded, and fails on PostgreSQL.

## The ways

Only the last was built.

| Way | Against it |
|---|---|
| Send a transaction's first read of each table to PostgreSQL | Most reads of an ORM's short transactions are first ones. It does nothing for parking. |
| Ask the doors, and then lock | A transaction can read and park in between. The door cannot know beforehand which function will truncate. |
| Lock, and ask until no door objects | The server cannot see that wait, so it finds no deadlock, and the reader's next read waits for the lock that waits for it. |
| **Lock, and ask. If a door objects, let go, have it take the lock on the server, and wait there.** | Each `TRUNCATE` asks every node. |

A session lists such *loose* locks in memory. Its next statement that goes to PostgreSQL anyway takes them there, in the same trip, and so does a resting session that is asked.
A parked one has no backend, so the waiter polls for it, and does not show in `pg_locks`. A read lists its lock before it looks for an answer, and the locker stops the doors' answers before it asks, so one of them meets the other.

## What it costs

Medians of 300 in milliseconds, on three nodes, old and new alternately, at a load of about 100.

| | Before | After |
|---|---|---|
| `BEGIN`, an answered read, `COMMIT` | 0.18, 0.19, 0.58 | 0.18, 0.19, 0.46 |
| The same with an update of no row | 0.46, 0.63, 1.30 | 0.68, 0.50, 1.09 |
| `TRUNCATE` of an empty table | 0.95, 0.63, 1.18 | 5.8, 5.2, 5.2 |

A `TRUNCATE` asks once, however many tables it has.

## A silent node

At first every fork's `TRUNCATE` waited for a silent node until that could have no sessions: 15 s, where 3 are promised. A parked transaction outlived even that.

| Way | Against it |
|---|---|
| Each door enrols a branch in the database before its first loose lock | A trip for each rollout. And a client that has just left the paused node still waits for it. |
| A door gives up its loose locks when it finds that it was silent | It cannot always tell. A loaded machine would fail transactions that nobody had disturbed. |
| **After 2 s, the locker writes down that it has passed over that node, for those tables** | Nothing, until a node is silent. |

The holder meets that row when it hands its locks to the server, and gets `40001`. Its door answers no read meanwhile, since the locker has claimed the branch's rows.

## Other corrections

- The answer came back through a table. Above `READ COMMITTED` seeing it takes a write, so a read-only transaction there could not ask. It now comes as an advisory lock.
- The door cannot see a function's write of no row, and a listed lock waits for nobody. A statement trigger now takes `ROW EXCLUSIVE`, and a subquery `ROW SHARE`.
- A session lists every table that its statements name, which covers `LIMIT 0` and `WHERE false`.
- A lock that the server refused at the first try was never offered again. `ROLLBACK; BEGIN; …` in one text carried the old transaction's locks into the new.
- Locks were matched by the handle, so after a reset `TRUNCATE` waited for ever for a transaction that had been left behind. They go by the branch.

With a row host, at a load of about 110, `TRUNCATE` of an empty table took 4.8 ms. Beside a node that had just been paused the first took 2.0 and 1.8 s, and the next ten 3.5 to 6.4 ms.

## A read that never comes to its table

PostgreSQL locks a table as it parses. A fork takes the lock as the table's view runs, so `LIMIT 0` did not wait for `ACCESS EXCLUSIVE`, and in a function took no lock. Only the last way was built.

| Way | Against it |
|---|---|
| The door locks before each statement | Any plan can fold, as `id = $1` does for a null. So every statement would pay, and functions are still left. |
| It does so only once it has heard of a lock on the branch | Tests truncate all the time, and would lose shared trips for good. A door that starts later has not heard. |
| **The locks go in the query's `OFFSET`, which the server always works out** | It keeps a subquery from being merged into the outer plan, so it suits only a query that gives no rows anyway. |

That covers `LIMIT 0`, `WHERE false` and `WHERE 1 = 0` over tables, in functions too. A fold that the text does not show, a subquery that no row reaches and a view's tables are still open. None reads a row of the table.
