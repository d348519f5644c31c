# Merging an index or a constraint without stopping main

## The problem

A merge locked each table that it altered, against readers too, and then ran the DDL. So a fork's `CREATE INDEX CONCURRENTLY` stopped the table in main and in every fork for the whole build:
2.4 s at 6 million rows and 19.9 s at 60 million. One winning rollout could stop production for hours. The manual said that a merge took only the locks that its DDL would.

The work has to come before the transaction. But until the verdict the merge may not land, so nothing that it prepares may reach a fork or reject a write.

## Options

| Option | Outcome |
|---|---|
| Take a weaker lock, as `CREATE INDEX` does | Readers go on, but writers stop for as long as before. Not built. |
| What a migration by hand does: `CREATE UNIQUE INDEX CONCURRENTLY`, `NOT VALID` and then `VALIDATE` | Both reject writes from their first moment, for a merge that may then be refused. Not built. |
| The same, for plain indexes only | A first guess was that these reject nothing. A b-tree rejects an entry of over 2,704 bytes, and an expression can fail. The commonest index, on text, can do the first. |
| A partial index of the rows that break a constraint, read under the lock | It rejects nothing unless the expression fails, but cannot tell of a foreign key or a duplicate, and leaves more to clean up. Not built. |
| **Prove by a query, and catch up from main's history** | Chosen. The history already says which rows have changed since any snapshot, and a query leaves nothing behind. |

## How

`ddl.Chores` lists what a merge will read whole. `ddl.Preparation` says which of those can come first, and `land/online.go` runs them.

- An index is built concurrently under a name that holds the merge's id. It is never unique. If its entries could be too large, it has a predicate that leaves those rows out. Expressions come from a short list that cannot fail.
- A query finds the rows that break each rule: the check, the null, the missing parent, the twin, the row that is too large. They are only suspects, since the source's rows may correct them. Further rounds read what changed during the last, until one takes under 100 ms.
- Under the lock, after the rows have landed, one more round must find none. The merge then marks the constraint valid, or the index unique and whole, by writing the catalogs. PostgreSQL has no statement for that, so on a managed main these are locked work.
- `NOT NULL` needs no such write of its own: PostgreSQL skips its scan if a valid check implies it.
- The name is the index's only record. The sweep that rolls back abandoned transactions drops it.

The first try runs up to the DDL before anything is built, so a merge with conflicts builds nothing. That costs a second brief lock.

## Measured

Two million rows (about 170 MB), PostgreSQL 18 with `fsync` off, one node. One client reads and one updates by key, with log-uniform keys, straight on main. The machine had a load of 70 to 120 from other work.
The two programs ran alternately, three times each. Times are seconds; the writer's longest wait was within 0.01 of the reader's.

| Merged | Longest wait, 0.5.0 | Now | Whole merge, 0.5.0 | Now |
|---|---|---|---|---|
| Index of text | 3.21, 2.70, 2.53 | 0.08, 0.11, 0.11 | 3.32, 2.88, 2.64 | 2.91, 3.72, 3.34 |
| Unique index of text | 2.38, 2.90, 2.43 | 0.10, 0.13, 0.11 | 2.62, 3.05, 2.53 | 3.21, 3.54, 4.26 |
| Check with a regular expression | 1.08, 0.96, 0.81 | 0.13, 0.20, 0.17 | 1.27, 1.10, 0.90 | 0.87, 1.52, 1.07 |
| `NOT NULL` | 0.21, 0.27, 0.19 | 0.15, 0.27, 0.20 | 0.33, 0.41, 0.27 | 0.49, 0.60, 0.44 |
| Foreign key, first form | 0.26, 0.32, 0.32 | 0.27, 0.43, 0.39 | 0.38, 0.42, 0.45 | 1.90, 2.55, 2.10 |

The foreign key gained nothing at first. Its last round joined the child to the parents that had gone, and the planner was free to read the child first. Its proof also had a `LIMIT`, for which it got a plan that starts fast.
With the join's order fixed and the limit hidden, one run at one million rows gave a wait of 0.17 s and a merge of 0.42 s. By `seq_tup_read`, that run read the table once for each constraint, which is the proof, and three times for each index.

`NOT NULL` gains nothing at this size: its scan is as short as the three more statements that adopt it.

## The limit

Whatever cannot be prepared is counted by the table's size before any DDL runs. A limit on time would need no estimate, but would stop production for the whole limit before it refused, and answer differently under load.
The index above took about 60 MB a second, so the default of 256 MiB is about four seconds on that loaded machine. A landing row counts as 1 KiB, which is a guess.

The estimate is by the catalogs alone. It does not count the query of a materialized view beyond that view's size, nor triggers that fire.

## What failed

- The audit of what a merge removes took a partition's prepared index for one of the user's, and refused the merge once that was attached.
- Adopting an index made Tine copy it onto the table's history, under the lock. A large history is [now indexed afterwards](bugs/concurrent-drop-of-an-index-of-text-blocks-mains-writers.md).
- A table with no key has a ledger, in which reclaim cancels an addition against an earlier removal. That could hide a row from the last round, so only constraints on new columns are proved there.
- Likewise only the last history of a key is sure to be kept. So a foreign key is proved only if it refers to the parent's key.

## What a second reader found

The races held: writers that break and mend each rule during the proofs, the replica role, disabled triggers, savepoints, moves between partitions, a new partition, `TRUNCATE`, `CLUSTER`,
and a failover in the middle of a build (`test/online/races_test.go`, `proofs_test.go`). What failed was the *meaning* of a proof, which is asked of the old schema and by a query of our own. The first three adopted a violated constraint:

| Fault | Now |
|---|---|
| A new column was compared without its collation, so `code <> banned` passed `'BAD'`. | The proof has the collation. |
| A foreign key casts the child to the parent's type. Our `=` cast the other way, and found a `char(3)` among `varchar`s that end in a space. | Types that differ in more than width are locked work. |
| A check of `about::text` over a `regclass` was proved before the merge renamed that table. | A `reg*` or a composite is locked work. |
| A fork's catalogs are copied from main's while the schema is current, and so listed the prepared index for good. The first test read them only after the merge. | The copy leaves it out. |
| A GIN index with intarray's class was prepared, though it rejects an array with a null. So was a b-tree of any type in a schema whose name begins with `time`. | Locked work. |
| With no index on the child, the last round read it whole for *each* parent that had gone, under the lock and uncounted. | One scan, counted. |

Two more were found by reading `prune.sql`, and not reproduced. Reclaim keeps the history of a key that was *written* last, and under a deferrable key an earlier writer can commit later. And an empty table with no key has
no row on which to try a new column's value. Both are locked work.

`CREATE TABLE (LIKE … INCLUDING INDEXES)` and `pg_dump` on main both took the prepared index, and so kept for good what a refused merge had built. `install/prepared.sql` ends that with one event trigger.
A dump takes every valid index of a table, so the build's last transaction marks it invalid again, and only the merge's own marks it valid. `LIKE` copies invalid ones too, so the copy is dropped before the statement ends.
If a real index on a table that the transaction has read has the same definition, nothing tells which was copied, and the statement is refused.
