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

A `TRUNCATE` asks once, however many tables it has. It waits for a silent node until that can have no sessions, which takes 15 s.

## What is left

The answer comes back through a table. Above `READ COMMITTED`, seeing it takes a write, so `LOCK` at first failed in a read-only transaction there. It now does not ask.
That, and the locks of no row that the door cannot see, are in `test/bugs/sql/B-for-update-or-a-functions-write-of-no-row-takes-no-lock-on-its-table`.
