# Sequences at a cut

## The problem

Branches [draw from main's sequences](generated-keys.md), which have no versions. A snapshot's `last_value` moved with every sibling's insert. After `TRUNCATE … RESTART IDENTITY` on main, an
earlier fork drew keys that it already held, and after `DROP TABLE` it could draw none.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Keep the value from the event trigger, before the DDL | `setval` fires no trigger, and Django calls it after every fixture. It does nothing for snapshots. |
| A shadow of each sequence that never goes back | A fork made after a restart should draw 1. That needs a shadow for each restart, and row hosts would have to follow them. |
| A versioned row for each draw | A write for every generated key, to be mirrored and reclaimed. |
| **Each cut notes where the sequences stand** | Kept. A cut costs a little for each sequence. |

A fork goes on sharing the sequence while its keys are beyond all that it holds, so widening one on main still lets siblings merge. Otherwise it takes a position of its own, as after its own `setval`.

| On a busy 32-core machine, one or two runs | Before | After |
|---|---|---|
| `nextval` in a fork, 20,000 in one statement | 12.5 µs | 19 µs; 23 with 301 sequences |
| Added to a cut, with one sequence | | 15 µs |
| With 301 that have not been called, on PostgreSQL 18 and 15 | | 0.9 ms, and 6 to 10 ms. Before 18, only a query reads such a sequence. |

## What a fork shows

The readings served snapshots, but a fork still showed the shared sequence, so its `last_value` moved with every sibling's insert.

| Option | Against it |
|---|---|
| The greatest key in the branch's versions | Wrong after an explicit key, and after a `nextval` that fed no row. |
| The door remembers | Another node, or a crash, would show a value below the branch's keys, and a dump would restore that. |
| A versioned row for each draw | Mirrors and shortcuts would have to carry them, and a cut to read them all. |
| **One row for each branch, sequence and backend, and each cut notes the branch's own** | Kept. No two transactions want one row. A read takes the nearest cut that has the sequence, so a branch's cut no longer reads any sequence. |

A transaction writes its row at its first draw and again as it commits, so a statement of a million draws writes twice. A rollback undoes the row and not the draw. So the server
sends the door a notice of each draw, and another of what the commit recorded, and the door records the difference afterwards. The notices also replaced reading `currval` back after each `INSERT`, which
had missed the draws of an `UPDATE`'s trigger and of a statement that failed.

## `lastval` on main

Any `nextval` of Tine's in the user's session changes `lastval()`. The history's trigger used to put the old value back through a spare sequence, at the cost of a subtransaction for each row. That could not restore
"not yet defined", and the event triggers did not do it. Now nothing draws: history is ordered by the position of the write-ahead log, and ids come from `setval` under a brief lock.

## What went wrong on the way

- The cut's value is not enough. A fork holds 1 to 3 and draws 4; main sets the sequence back, and three draws later it gives 4 again. The first test found that. The fork's own keys are in its versions, but a query for
  each draw is too dear, so a register remembers the furthest key that branches have drawn, and only a key below that is checked. At first all sequences shared 61 registers, and one could evict another's. Each now gets its own at first use.
- A row host may go on using a block that main lent before the cut, so a sound key can be below the cut's value. So can one from a session's `CACHE`.
- Reading a sequence waits for a transaction that has altered it, and a cut must not. It gives up after a millisecond and notes that it does not know. A snapshot then refuses, and a fork searches the table.
