# Resting sessions: what can do without a connection

## The problem

The target is 40,000 connections, half of them listening or in a transaction, over a few hundred backends. Each `LISTEN`, advisory lock and
open transaction [pinned one](sql-pooling.md). 200 idle listeners, each in its own fork, were enough to make `SELECT 1` fail in another.

## Listening

The door carries out `LISTEN` itself, and one connection for each node and server, the keeper, listens for everybody.

| Way | |
|---|---|
| Listen on the backend, and move to the keeper when idle | Not built. Both would hear some notifications. Telling which takes a marker `NOTIFY` at each move, and that is a commit under a global lock. |
| Keep the list in a setting, so that savepoints undo it | Not built. `UNLISTEN *; RESET ALL`, which connection pools send, would lose the first half. |
| Keep the list and its savepoints in the door | Built. |

PostgreSQL gives a client its own notifications before it acknowledges the commit. The door gets the same from an empty query on the keeper after the commit.
Main's functions can `UNLISTEN`, so a listener's transactions there also listen on their backend, and the list is read back afterwards.
The keeper takes the server's own bytes, since one payload that failed to convert would otherwise end every listener on the node.

## Advisory locks

A table of locks was the first idea. But its rows roll back and session locks do not, and a `REPEATABLE READ` or read-only transaction could not consult it.
Handing the real lock to the keeper fails too: whoever is queued gets it in between.

So each lock has a shadow, a second key. The session goes hand over hand between the lock on its backend and the shadow on the keeper, and
others own a lock only if they hold it and then see its shadow vacant. Leaving the lock with the keeper while the session runs would have saved
two round trips, but the server could then see no deadlock. It comes back before every statement, and leaves after a second's rest.

- A waiter for an exclusive lock queues ahead of a sharer who is coming back, and could keep it out for good. So a waiter leaves the queue after each `deadlock_timeout`.
  Waiters are therefore not served strictly in order.
- At first only sessions that had rested for 20 ms were asked to park. In `TestLockHoldersExcludeEachOtherAsTheyPark`, clients that polled for a lock never rested
  that long, held every backend, and kept out the lock's owner. A lease that is 200 ms old is now asked too.
- Main's SQL is not rewritten, and direct clients know nothing of shadows. Its locks still pin, in its own pool.

## Transactions

A `READ COMMITTED` transaction that has only read can be rolled back and begun again. Two things show: `now()` moves, and the tables' locks are gone. None parks unless the pool is crowded.

At first it was thought enough that one which could have seen the clock never parks. But a client has a clock of its own, and rows that others wrote after its `BEGIN` then seemed older than its `now()`.
The same happened, on any node, when a transaction's first statement lost a race and the door began again for a new snapshot. PostgreSQL has no way to set a transaction's time.

| Way | |
|---|---|
| Never park | Exact. Chosen for main, whose SQL is not rewritten and whose pool is its own. In branches, a few hundred idle transactions would starve the rest. |
| Fail with `40001` whatever could read the clock after a park | Not built. That is most inserts, through their defaults. |
| Work the time out from the door's clock | Not built. It is off by the difference of two network delays, in either direction. |
| Ask the backend for the time, and point `now()` and its kin at a function that a setting overrides | Built. It costs one short statement before an explicit transaction's first. |

All of a branch's SQL passes through the rewriter, defaults, triggers and views included, so one rule covers them. The literal `'now'` is read by the type's input function, out of any rewrite's reach.
In a transaction that has moved, a statement or parameter that has it fails with `40001`. Text that becomes `'now'` only as it runs, and that literal inside a function, still give the later time.

A transaction that has written cannot be moved. An eighth of the backends are kept from those, so statements that cannot go idle always get through. For
other writers the choice was between waiting ten minutes for the idle limit and ending somebody. The longest idle session is ended, after ten seconds, and only for a branch that holds nothing.

`go test ./internal/door/sql -run xx -bench Crowd -idle 6000`, once, on 32 busy cores with a pool of 16: 6,000 forks, a third each listening, holding a lock
and in a transaction, had logged in and done so after 7.8 s. They held 49 backends, and another fork's write then took 0.4 ms.

## A silent node

Only the door enforced the idle limit, so a frozen node's locks stayed until it thawed.

| Way | |
|---|---|
| `idle_in_transaction_session_timeout`, with the door pinging | Misses running statements, `COPY` and session locks, and the setting is the client's. |
| Peers end a silent node's backends | Needs a peer, and a table of whose backends are whose. |
| A second connection waits on a lock that the keeper keeps passing on | The wait holds a snapshot, and so holds back the pruning of hot rows by seconds. |
| A procedure on the server watches the keeper | Built. It commits ten times a second, and the list of backends is the keeper's own locks, so nothing is stored. |

## Settings and temporary tables

Settings were denied by name, so `work_mem = '64GB'` passed, as would its old name `sort_mem`. They are now allowed from one list. A large value is capped rather than
refused, because migrations set one as a matter of course and it changes no result.

Temporary tables are measured at commit. That misses a statement that never ends, and no other session can see a table that is still being made. So the door also
lists the database's files, at most once a second and only while such a session is active.

## Logins

lib/pq and JDBC refuse fewer than 4,096 SCRAM iterations. That costs 0.8 ms in Go at each end, where one iteration cost microseconds. The door derives a branch's keys
while the client derives its own, and keeps them, so a later login costs it 3 µs (`BenchmarkKeys`). 8,192 first logins still take 7 s of CPU across the cluster.

## The door's parts

One type had 107 methods, and the pool called back into it. The pool is now a package that knows its clients through four methods, and a session is five parts
that each use only those below. `BenchmarkReadByKey`, old and new side by side three times, gave medians of 40 and 39 µs of the session's CPU for a read in a fork, and 28 and 26 on main. That is within the noise.

Adding `LISTEN` to the random conversations found an older fault. A statement that failed inside the door's savepoint aborted only that, so the transaction kept its locks and settings until `ROLLBACK`.
