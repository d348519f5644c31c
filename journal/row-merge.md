# Landing rows

## Problem

[merge.md](merge.md) says which versions land. For rows they must land in tables that others are writing, without firing the user's
triggers again, and a refusal must name keys. Silencing triggers with `session_replication_role` also silences foreign keys and
deferrable constraints, and a branch as target has no real constraints at all. The options below differ in whether they are right, so each was
settled by a counter-example, and the counter-examples are tests.

## Locking

The plan was to lock the changed keys `FOR UPDATE`, check, and write. But a key that does not exist cannot be locked. An engineer who inserts
it between the check and the write has the row overwritten, or deleted by our tombstone.

So the merge locks nothing first. It notes a snapshot, checks, writes, and then asks main's history whether anyone else has touched
one of its keys since that snapshot. If so it starts again. The writes take the row locks, and the history covers absent keys too.

Foreign keys still need locks, in the places where PostgreSQL's own checks take them: `FOR KEY SHARE` on each parent found, and `FOR UPDATE` on each
parent that goes, before looking for its children.

## Constraints

| Option | Against it |
|---|---|
| Write, and report PostgreSQL's error | One conflict at a time, no key, nothing for foreign keys or for a branch |
| Stage the result in temporary tables and check those | A transaction that has used one cannot be prepared. |
| **Check the delta against the target, before writing** | More SQL |

The delta is a list of rows with weights: −1 for each that goes and +1 for each that comes. A unique value is broken if its weight in the delta plus its count
in the target exceeds one. A foreign key is broken if a value's parents sum to zero and its children do not. The same queries serve main and branches, and
tables without a key, whose versions are already such a ledger.

## Swapped values

Two rows that trade a unique value fail any order of `UPDATE`s. Deleting and inserting every changed row would always work, and was the first idea. It loses
updates: a transaction that waits for the row finds it deleted, and its `SET n = n + 1` changes nothing.

So rows are updated in place. Only if that hits a unique index does the merge start again, lock the table against writers, and delete and insert. Writers then wait at
the table, before they take their snapshot. Removals from a table without a key, and tables with deferrable constraints, take the same lock.

## Origins on main

Main's rows have no room for the origin that a merged version must carry. The first design put it on the history row. That fails for the tombstone of an
absent key, which needs a history row of its own: if an engineer inserts the key and commits first, a cut between the two commits takes that row to mean "absent", and
loses the engineer's. Origins now have a table of their own, which no read consults.

## Cost

`go test ./internal/rows/store -run xx -bench Merge`, PostgreSQL 18, no fsync, load average about 100 on 32 cores. Stage and commit, medians of 20.

| Rows in each table | Rows merged | Time | Server CPU |
|---|---|---|---|
| 100,000 | 150 | 44 ms | 28 ms |
| 1,000,000 | 150 | 36 ms | 27 ms |
| 1,000,000 | 30,000 | 1.8 s | 1.6 s |

That is about 50 µs a row and 20 ms for the merge, whose statements are planned afresh each time. At 3,000 merges an hour it comes to 2% of a core, and was left alone.

Removing rows from a table with neither a key nor an index scans it. Nothing else depends on the size of the table.
