# Following main's DDL

## Problem

Forks read main's own tables. When an engineer drops a column, the data that 20,000 forks are reading is gone at commit, and the engineer may never have
gone through Tine's door. Later forks must see the new schema, and earlier ones the old.

## Descriptions

An event trigger describes each changed object as JSON, in the DDL's own transaction, and stores it with `(from, to)` like a row. A cut's snapshot then picks its schema
as it picks its rows, and the two cannot disagree. Side tables name columns by number, so renames cost nothing.

## Destructive statements

An event trigger that fires before a statement is told only its tag. One that fires after is told everything, too late.

| Option | Against it |
|---|---|
| Refuse whatever destroys data while a fork lives | With forks always live, main could never drop a column. |
| Handle DDL only in the door | Engineers write straight to PostgreSQL. |
| An extension that sees the parse tree | The database may not be modified. |
| Copy every table before any `ALTER TABLE` | `ADD COLUMN` would copy 2 TB. |
| Guess from the statement's text with regular expressions, and let a dependency catch a miss | Built first. It refused ten of ten odd but valid spellings, even with no fork, and could see no cascade. |
| Undo the drop in the catalogs afterwards, and read the file before it is unlinked | A dropped table's TOAST pointers name an OID that no longer exists. Not built. |
| **Rehearse the statement in a subtransaction, and read the catalogs** | The statement takes its lock twice |

The text is still needed to hand the statement back to PostgreSQL, so a small lexer splits the client's script. It decides only whether to rehearse, and which tables to lock early. The rehearsal
runs with the caller's rights, which takes a trigger of its own between two that run as the superuser, and it ends at the first `table_rewrite` or `ddl_command_end` event, before any row is rewritten.
One fact still comes from the tokens: `ALTER TYPE` to the same type leaves no trace in the catalogs that `SET DEFAULT` does not.

Each table has a view over all of its columns. If a statement escapes the rehearsal, PostgreSQL refuses to drop or retype a column that the view needs, or a cascade takes the view and the
trigger afterwards raises an error. Neither gives a fork a wrong answer. The first rehearsals recursed until the stack ran out under `quote_all_identifiers`, which changes how the call stack spells a function's name.

Before a table is dropped or converted, its rows are copied to its history, the view becomes empty, and the table gets new side tables. Old cuts read the old set with no change to their queries.

At first the copy was whole, and under the lock, even for a longer `varchar`. [main-stays-ordinary.md](main-stays-ordinary.md) says how that ended.

## Locks

`ADD COLUMN` held main's table and wanted the side tables, while a fork's read took them the other way round. Locking all of them with a short timeout and backing off can starve: reads by key began with the versions
and scans with the live view, so whichever the DDL holds, a reader soon holds the other. Now every read locks the versions first, by naming them in an arm that the planner discards, and so does DDL.
The random test found two more orders: a subquery is locked before the view beside it is expanded, and creating a generated view locks what it names. The latter now gives up after 100 ms and starts again.

A transaction that locks the table itself and alters it later still makes a cycle. The reader is made to lose it, after a second, and the door repeats the read.

`DETACH PARTITION CONCURRENTLY` hides the partition from plans made after its first commit, so copying the rows in that transaction seemed enough. The random test showed each row twice: a plan made just before
the commit ran just after it. The live view now excludes the partition by `tableoid` until the detach ends.

## One snapshot

A `REPEATABLE READ` transaction cannot read rows committed after it began, so its copy could miss some, and such DDL was refused. It can find out whether there are any: building an index reads every row
that some snapshot still sees, so an index on the history whose expression divides by zero, for unseen transactions only, fails exactly then. That includes history that reclaim has just deleted.

## Dropping a column

Dropping a column first took the path above, so a routine migration of a 2 TB table copied all of it while holding its lock. The values have to stay readable somewhere, and PostgreSQL has no hidden columns.

| Option | Against it |
|---|---|
| Rename the column, and drop it after the last fork | Until then `SELECT *` on main shows it, and `INSERT` without a column list misplaces values. |
| Put a view in the table's place | Main would no longer be the user's table: no foreign keys to it, no `ALTER`, no `TRUNCATE`. |
| Read the dropped bytes, which are still in the heap, by passing the row through an `internal` function to an older row type | Type punning as a superuser, and `VACUUM FULL` erases the bytes without firing any event trigger. |
| **Keep only that column, by key** | Reads the table once. Earlier forks lose the column's index. |

Only the last was built. On a table of a million 430-byte rows (`-bench DropColumn`, one run, load average 40 on 32 cores) the whole copy took 10.4 s and 520 MB. An integer column of distinct values now takes 1.7 s and 59 MB, and one left at its default 1.0 s and 74 kB.

Rows that hold the commonest value of a sample are left out, so a column that was abandoned at its default keeps nothing. The copy is made before the statement asks for its lock, and
the history says which keys to read again once it has it. Reclaim is held back meanwhile, since it would delete that history if the oldest fork went.

The table keeps its side tables, and the field becomes a function call in the live view and in the history trigger. New forks never select it, so they pay nothing. A join would have let earlier forks use an index on the values, but
PostgreSQL flattens only bare tables into a `UNION ALL`, and every fork's joins would have lost their indexes. A function, unlike a subquery, can be replaced without locking the view when the last earlier fork goes.

Side tables cannot lose a field while forks read them. One of the user's types could then never be dropped, so those columns still take the whole copy.

A second look for a way without the scan found none. The dropped bytes stay in the heap, but an `UPDATE` leaves them out and deletes their TOAST values, and `VACUUM FULL`, `CLUSTER` and `pg_repack` erase them with no
event that could copy them first. Reading them later, or copying them in the background, would lose a fork's values whenever one of those came in between. The files cannot go to the forks, as they do below, because main still needs them.

## TRUNCATE

It copied every row to the history, under its lock: 15.3 s for two million rows (`-bench Truncate`, one run, load average near 65 on 32 cores). Yet the statement is about to unlink files that hold exactly what the forks need.

| Option | Against it |
|---|---|
| Rename the table away, and create another | A trigger cannot replace the table that it fires for, and foreign keys, views, grants and publications would follow the old one. |
| Trade files with a twin, and make the twin a child of the history | Would serve partitions too, and merge row by row. But the history's rows would no longer have distinct `ctid`s, which reads and reclaim rely on, and main's own trigger would search every child. |
| **Trade files with a twin, and give the table new side tables** | Writes to `pg_class`, as `pg_repack` does. Earlier forks' writes to the table conflict as a whole. |

Only the last was built, and takes 0.10 s on the same table. Reads need no change: the twin is the old live table, with its indexes, and the old history still says what each cut lacks. A single partition cannot go this way,
since its siblings go on being written, and a small table is cheaper to copy than to give a new generation.

The twin must read the same bytes, so it has the dropped columns' widths and the added columns' missing values. TOAST pointers name their table's OID, so that table changes hands whole. A trigger of the user's that fired
after Tine's would find the table empty, so any `BEFORE TRUNCATE` trigger in the statement means a copy. The test checks the table with `amcheck` after a rollback, a commit and a later `VACUUM FULL`.

`TRUNCATE` has its lock before any trigger runs, so a fork's read can already hold the live view and be waiting for the table. It has expanded the old view, and must not go on. It loses the deadlock after a second, and is run again.

## Merging across a dropped column

New side tables have no history, so at first nothing forked before a `DROP COLUMN` could tell what main had changed. That would have included the branch whose own merge dropped the column.
The new set now inherits one marker for each key that has history. Every cut that reads the new set sees those transactions, so the markers hide no row. A `table_rewrite` trigger breaks the
succession when values are converted: a fork's price in euros must not land in a column that now holds cents.

## Types

Side tables hold a domain's base type, and main's own enums and composite types. [main-types.md](main-types.md) says what happens when main changes one.

## Foreign partitions

No trigger sees a write on another server, so a table with a foreign partition was refused outright, and so was the statement that gave it one. It now counts as a table that has lost all its partitions:
their rows go to the history, as at a detach, and later forks refuse the table. Leaving only the foreign partition out of the live view does not work, since a filter on `tableoid` still scans it.

## Installing under load

Each table is adopted in a transaction of its own, which gives up after waiting 100 ms for its lock and tries again. In four pgbench runs (`-bench Pgbench`; 8 clients, load average above 100 on 32 cores), the longest
transaction took 27–37 ms without an install and 41–95 ms with one.
