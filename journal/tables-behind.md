# A table that is behind on a row host

## The problem

A host had one position for all tables, and applied a pull in one transaction. So after main updated 400,000 rows of one table, no new fork could connect to any host for about as long as the update had taken, whatever it wanted to read.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Apply faster | The wait still grows with the write. |
| Send new forks to main's server meanwhile | It runs untrusted SQL there at its busiest, and a managed main cannot. |
| Commit the small tables first, and then the large one | That serves the forks from before the pull, and none that come during it. |
| Lock the table on the host while it is applied | Exact for every statement, but running forks would stop too, and the lock ends with a crash. |
| **The table keeps a position of its own, and the door asks before each statement** | The door must know what a statement can read. |

## On the host

A pull fetches at most 5,000 rows of a table. If it gets so many it starts again without that table, so ordinary pulls pay for no count. A *haul* then applies the table on connections of its own, while pulls go on. When little is left, a pull takes it in again.

Every other change to a host is made in the session that holds the turn, and a haul cannot be. It locks the table's position and moves it in the same transaction, which excludes a second haul and a pull alike. It takes its snapshot first, and waits for a pull to pass that,
since main vouches only for pulls: a table that was ahead of them could keep rows that a restored main had lost.

Whatever is unusual falls back on the old way. After a change of the schema or a failed haul, the next pull applies the table itself, and so meets, reports and mends what is wrong.

## In the door

A session that has come in early may run a statement whose tables are all known: one that is calm and runs no code, with both ends of a written table's foreign keys. Anything else waits for the whole host. It uses no kept answers, whose loads read other tables.

Reading the first draft showed a wrong answer. A `REPEATABLE READ` transaction could read a small table, wait for the large one, and then read that in its old snapshot of the host. Such a transaction now waits before it begins.

On the way it showed that a [fork's own index](../internal/rows/views/sideindex.go) recorded the host's snapshot as what it covered of main. No two cuts were found to share one, but any that did would have missed rows. It now records main's.

## The gain

Both builds ran at once, at a load of over 300 on 32 cores.

| A new fork's first answer from another table | When calm | Just after an update of 400,000 rows, which took 11.4 s |
|---|---|---|
| Before | 0.60 s | 10.9 s |
| After | 0.69 s | 0.46 s |

The updated table itself could be read after 11.1 s before, and 12.8 s after. One table is still applied by one session. A migration that rewrites a table still holds up every new fork while it is copied.

## A second reader

Ran 25 statements in new forks right after an update of 120,000 rows, three times. They reached that table by views, functions, defaults, checks, domains, generated columns, deferred keys, cursors, `MERGE` and changes of isolation.
Only the one that could not read it went ahead, and none saw the old rows. Three failed with `42P01` after their wait: an operator, and two casts to a domain, whose function claims to be immutable and reads a table.
The operator fails on main's server too, as denied. No fault was injected.
