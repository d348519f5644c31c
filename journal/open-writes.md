# Thousands of open writes

## The problem

A client without autocommit keeps a write open while its model thinks. Such a transaction [cannot park](resting-sessions.md), and a node had 112 backends for them. When another branch had waited five seconds, the longest idle holder was ended.
Of 500 rollouts that each held a write for 15 s, 112 committed.

## Queue, and lend more

Ending a holder was meant to keep a few greedy branches from starving the rest. With thousands of modest branches it only moves the failure to one that has done more work. So nobody is ended now. Once the pool is full of
open transactions it asks the server for room, and lends more while there is some. After that, first writes queue.

- Extras stop while a further fifth of the server is free, so that every node's short statements still get backends.
- Only a branch with fewer than eight gets one. That replaces the eviction as the guard against a greedy few.
- Nodes see the same count of free connections, so each claims a quarter of it at a time.

One node and one server, with `max_connections` at 6,500. Each rollout updates a row in its own fork, holds that until all do and 15 s more, commits and reads it back. Single runs, at a load of about 100 on 32 cores.

| Holders | None | 500 | 5,000 |
|---|---|---|---|
| Committed and read back rightly | | 500 | 5,000 |
| Private memory and page tables of each backend | | 6.6 MB | 7.3 MB, so 37 GB |
| Until all held, 32 starting at once | | 6.5 s | 85 s |
| A cut's snapshot, as text | 10 bytes | 2.5 kB | 28 kB |
| Fork p50 | 4.6–5.3 ms | 9.4 ms | 13.9 ms |
| Main's update of one row, p50 | 0.7–0.9 ms | 2.6 ms | 2.7 ms |

So it works, and it is dear. A cut lists every open transaction of its server, and each of that fork's statements carries the list. Each holder also keeps the server's vacuum from whatever died after its first write, for an hour at most.
On a row host neither touches main: a cut of main lists only main's transactions. So that is where these belong. It was not measured there.

## Parking a write: designed, and not built

| Way | What it would keep | What stands in its way |
|---|---|---|
| Commit the versions under a hidden child | Everything that is a row | Every unique check, foreign key and row lock must learn to see that child and wait for it, and every cut not to. |
| Roll back, and run the statements again | Locks, savepoints and deferred checks, at no charge | Most inserts have a serial, a `now()` or a random key. Whether a second run gives the same rows is known only when the first is gone. |
| Roll back, and write the same versions again | Any values, whatever made them | It loses savepoints, deferred checks and cursors. Those transactions would keep their backends. |
| `PREPARE TRANSACTION` | Locks and rows | It cannot be continued. |

The third looks best. Both that roll back have the same hard part. Between the rollback and the return, no other session on any node may write the branch, and one that wants to must bring the transaction back. The keeper cannot take
the branch's lock over from the backend without a gap, so it would need a [shadow](resting-sessions.md#advisory-locks) that every write, direct write, merge and schema change tests. All of those would then pay for it.

## A second reader

`TestIdleWritersStarveNobody` used to expect that the oldest idle writer is ended for a late one. It is now stricter: five times as many writers begin, another session still reads and writes, and each commits and finds its rows.
It does not cover a server with fewer connections than the writers want.
