# Table locks and schema changes in a fork

A fork's table locks are advisory locks, and a session only guesses its branch's schema. Independent tests (models') showed three faults in how those met: a statement could skip its check,
`LOCK TABLE` took a snapshot, and DDL ignored table locks while it deadlocked with waiters. No option below was timed. Those marked "not built" were judged by reading.

## The check comes first

| Option | Outcome |
|---|---|
| Put the gate first among the conditions | Kept for short reads. Not enough: a join's constant condition comes earlier, and a false constant drops the gate. |
| Put it in an `OFFSET` | Kept for PL/pgSQL. Beside a `LIMIT` the planner would assume a tenth of the rows, and writes have no `OFFSET`. |
| A statement of the door's, in the same trip | Chosen. It serves every kind of statement, and takes the locks before the snapshot, as PostgreSQL does. |

The gates stay, since a change can commit between that statement and the snapshot. A scan's subqueries have none, so a scan is checked again once it is bound.

## LOCK TABLE takes no snapshot

Any call of a function takes one, so it cannot be avoided, only replaced.

| Option | Outcome |
|---|---|
| `40001` if the table has changed | Not built. People lock first just to avoid that, and it misses other tables that the lock guards. |
| Begin again as soon as the lock is held | Not built. The snapshot would still precede the first query, and a second `LOCK` could wait. |
| Begin again before the next lock or query | Chosen. The session holds the locks in between, and settings and savepoints are repeated. |

Beginning again moves the server's clock, which `'now'` and temporary tables' defaults read. So a transaction keeps its snapshot if the lock did not wait and the branch has not changed.
At first only sessions that were known to read the clock did, and a later `'now'` failed with nobody else about. The search reads the branch's versions, so for other sessions it stops at 10,000.

`SET TRANSACTION` after a lock begins the transaction again in the same way, at the new level.

## DDL and the writers' lock

A schema change takes one lock that all the branch's writers share. Making it wait for plain readers too, as PostgreSQL does, was not built: a reader that then wrote any table would deadlock with the
migration's second statement. So only `LOCK TABLE` holds it off. For the rest, the order of waits is chosen so that nobody holds one kind of lock while waiting for the other, where that can be helped.
Two transactions that have both written still deadlock over DDL, unless it [only adds](bugs/making-a-table-waited-for-writers-of-other-tables.md).

`LOCK TABLE` at first shared the writers' lock. Sparing it that was thought only to move a deadlock, to the holder's first write. That was wrong: a client that locks its list of migrations on one connection and migrates
on another waited for itself. It now shares keys of its own. A migration gives lockers that are likely to write half a second to do so, and only one that takes longer can still deadlock with it.

A table's lock is several keys, and a waiter that kept the first of them deadlocked with a holder that took another mode.

| Option | Outcome |
|---|---|
| Each write takes the weaker keys too | Not built. Three places in the server's lock table for each, and a holder's own `LOCK` still deadlocks. |
| Wait in short spells, and let go between them | Not built. The waiter loses its place in the queue, and real deadlocks go unseen. |
| Wait for one key while holding no other | Chosen, for three waits, after which it keeps what it gets. New readers pass one that waits only for writers. |

A wrong guess: failing every write whose snapshot lacks the latest schema. An existing test showed that PostgreSQL checks such an insert against the new constraint. It may now go ahead, and pins later writes to that schema.

## How it is checked

`TestInterleavedSessions` compares rows, errors and who waits with plain PostgreSQL. Seventy seeds passed, and CI runs six.
The first run of the scripts at the lowest thresholds found [two more bugs](bugs/two-shortcuts-of-large-tables-were-wrong.md).

Ten old bugs were then put back, one at a time, each as a small edit of the fixed code. The comparisons ran with CI's seeds and its half of the scripts.

| Bug | Comparison | Outcome |
|---|---|---|
| `LOCK TABLE` keeps its early snapshot | Interleaved | 1 seed of 6 failed |
| A schema change ignores `LOCK TABLE` | Interleaved | 4 failed |
| A statement skips its check and locks | Both | 4 failed, and `lock_first.sql` |
| A handler swallows the news of a schema | Interleaved | Hung until the test's timeout |
| A row's waiter holds the writers' lock | Interleaved | 1 failed |
| DDL spins between two schemas | Interleaved | **Escaped**, since an overtaken transaction was ended at once. With `changeFromOldSnapshot` it hung. |
| A large `TRUNCATE` is no write | Interleaved | **Escaped**, since only one transaction was serializable at a time. With `crossSerially` all 6 failed. |
| `TRUNCATE` empties what an extension refers to | Lowest thresholds | `opaque.sql` failed |
| A scan has no context for its locks | Lowest thresholds | `unread_locks.sql` failed |
| Sets run keys' actions in another order | Lowest thresholds | **Escaped**, since no script had a trigger that could tell. The new `action_order.sql` failed. |

The two that the interleaving missed lay where it keeps clear of a listed difference. Its additions are fixed scenes with a few random choices, so they guard those bugs more than they search for others.

CI's longest job of `test/sql` took 232 s once, and 324 to 491 s three hours later. That was mostly load: it had taken 356 to 562 s earlier still. In between, the scripts grew from 86 to 96, and the tests from 174 to 185.
One shard of the same scripts, run on both commits at once, took 55 and 58 s, with 59 and 66 s of CPU. That is one run each, so the product may have become up to a tenth dearer.
