# Schema changes in a branch

## Problem

Rollouts run migrations, sixteen siblings at a time, on tables of 2 TB that belong to main. A branch has no tables of its own to alter. Migration tools depend on PostgreSQL's exact behaviour:
the names that it generates, what a cascade takes, which error comes first.

## Who judges a statement

Only the last was built.

| Option | Against it |
|---|---|
| Interpret the parse tree and edit the description | A second implementation of `tablecmds.c`, wrong in every corner |
| Empty tables in a schema for each branch | Every name must be mapped there and back, inside function bodies and `regclass` literals too. |
| A database for each branch | Too slow and large for a fork that may run one statement |
| **An empty copy in a shared scratch database, rolled back** | Extra databases on the user's server; the copy is made for each statement. |

In another database the objects have their real names. The statement runs unchanged, as a role with no rights, and the code that describes main describes the copy before and after. The difference is the branch's next
generation. Two transactions cannot create the same name at once, so there are up to eight such databases, and nothing is ever committed in any.

Loading a whole schema for each statement would cost what the schema weighs. Only the objects that the statement names are loaded, with their dependants and what those need. `-bench Alter`
(a fork and `ADD COLUMN`; load average about 100 on 32 cores) took 51 ms among 10 tables and 65 ms among 500. [migrations.md](migrations.md) has how that was cut later.

The generation is committed at once, as garbage that goes with the branch. The user's transaction moves only a pointer to it, which is a versioned row. Rollback, savepoints and inheritance needed no code.

## Columns without copies

A column that the side tables lack is kept as text in one `jsonb` column of each version, and rows without it read as the default that PostgreSQL computed in the scratch database. Adding real columns to a shared
side table would lock out every sibling and run into the limit of 1,600.

A change of type can be left until the row is read only if the cast cannot fail. Otherwise a predicate could trip on a row that the branch deleted in order to convert the rest. Widening and new enum labels qualify. Everything
else copies the table into side tables of the branch's own, in the cases where PostgreSQL would rewrite it too. One mechanism serves conversions, volatile defaults, generated columns and changes of key.

## Changes inside a block

A `DO` block was translated whole, for one schema, so it could hold one change and nothing after it. Real migrations loop over the catalog, test for a column, add it and fill it.

Which changes a block makes is known only as it runs, and the door cannot step in while it does. Interpreting PL/pgSQL in the door was not tried. Instead a change is run like an `EXECUTE`: it fails the statement, the door plans it, and the
statement starts again. Every later piece of SQL that depends on the schema becomes a choice among translations, one for each generation in which an earlier attempt reached it. Plans are kept between attempts, so the same path gives the same generations.
A block of n such steps runs n times, which the limit of 256 bounds. Copies of functions are shared between branches and cannot collect translations, so in a function only `EXECUTE` and further changes may follow a change.

## Grants and materialized views

Descriptions hold no rights. Adding them would have meant describing every object again after each `GRANT` on main, whose event trigger is not told which objects it touched, and a branch has one role in any case. So a branch keeps a
list of its grants, and a merge repeats those that the target has not had. To learn which objects a statement means, the scratch database grants the same ones to a marker role, and the catalogs say where it landed.

A materialized view that a branch fills gets a table of the branch's own. Main's contents are not versioned: treating them like a table's would copy the whole view at every refresh on main, and make a new generation each time.

## What branches share with main

Descriptions leave out extensions' members, aggregates, operators, casts, range types and text search objects, since every branch uses main's. One view over a user's aggregate, or
`pg_stat_statements` alone, then made the copy fail to load, and after its first DDL a fork could not list its columns. Describing them would have changed every stored generation
to record what no branch can change. They are read from main's catalogs for each statement instead, and built in the order of the names that they mention.

## Rules that an empty copy cannot see

The copy lives for one statement, so it knew nothing of the user's transaction, and migrations passed in a fork that fail on main.

| Rule | Kept by |
|---|---|
| A new enum label is unusable until commit | The real type is made with the committed labels, and the user's transaction adds the rest, so PostgreSQL enforces it. Finding labels in statements would miss parameters and casts from text. |
| No `ALTER TABLE` while deferred checks are pending | A branch queues only the checks that fail at first, so a write notes each deferrable key that it touches in a setting, which savepoints roll back. Asking the versions at DDL time would cost writes nothing, but cannot tell what `SET CONSTRAINTS` has already drained. |
| `CONCURRENTLY` | Written out, as the copy must drop the word. |

The opposite fault is a statement that changes the copy and no description: a function in `pg_temp`, a comment on a view's column, an index on `ONLY` a partitioned table. Each was acknowledged and lost.
Those are now described or run in the session, and the copy's catalogs are compared before and after, so that the rest of that kind is refused.

## Temporary objects

A temporary function translated once would go stale at the next `ALTER TABLE`, which is when migration scripts call their helpers. The session keeps a holder with the definition as text, and
each call copies it like any function. Temporary views and triggers are still translated once. One kept reading a table's old side tables after a rewrite, so they are refused once the schema has changed under them.

## Partitions

A tree of partitions is one table to Tine, so attaching or detaching copies that partition's rows between two tables of the branch. Copying the whole tree would have needed no new code in the merge, but partitioned tables are the largest.

Left alone, the merge would drop and recreate main's relation, without its grants. What moves keeps its number, so the merge detaches main's own partition, or keeps the table until it can attach it, and refills it.
The first test of a table with no key found two faults that `DROP` of a partition had as well: the removals conflicted with rows that the merge itself had just taken away, and a row that was put back cancelled against its own removal and would not have landed.

## Merging

Replaying the statements on main fails on the commonest migration: add a column, fill it, make it `NOT NULL`. The rows are not there at the third step. So a merge compares three descriptions, and builds statements in two halves with the rows between them.
The same builder, started from nothing, loads the scratch database and writes exports.

Renames change the text of everything that depends on them, which would make an untouched index look changed and rebuild it. So drops and renames go first, main is described again, and the rest is compared with that.

Main gives what it creates new OIDs and column numbers. Its descriptions remember which of the branch's objects they came from, so the branch and its forks can merge again, even after main has renamed them.

## Whose rights a merge runs with

Merges first wrote rows as Tine's superuser and ran DDL under `SET ROLE`, so a branch's check constraint ran as the superuser, or could get there by `RESET ROLE`.
A `SECURITY DEFINER` function stops that, but lets the code leave behind settings and deferred triggers, which then act on the superuser's session.
Filling a materialized view is a security-restricted operation, which stops all three, so each such statement runs inside the owner's `CREATE MATERIALIZED VIEW`. `REFRESH` was tried first, and hid the DDL from the event triggers.
Tables whose expressions call only immutable built-ins skip it. The planner folds constant calls in index expressions for any reader, which no wrapper reaches, so those indexes are refused.

That left four ways to Tine's rights, each closed in its own way:

| Way | Closed by |
|---|---|
| The code sets `tine.installing`, and the event triggers ignore its DDL | The setting counts only in a superuser's session with no `SET ROLE`, or when it holds a password that only the triggers read. A table of who is inside a trigger would have been simpler, but writing it makes `DROP INDEX CONCURRENTLY` fail: that must precede any transaction id. |
| The code creates an index or a cast, which Tine's next query then runs | The merge counts the DDL that it sends, and an event trigger refuses any more. |
| The merge replaces a function that a domain or operator calls, or that an index reaches through another function | Refused. Bodies are followed by the words in them, and one with `EXECUTE` reaches everything. Running every diff and read as the owner would have cost each of them a materialized view. |
| The tables belong to a superuser, as in most development databases | A role made for that transaction stands in. For each statement that reads rows it owns the tables named, and every `SECURITY DEFINER` function. Making it a member of the superuser was simpler, but a member owns Tine's functions too. |

## What went wrong

- A new enum label that merged rows used was committed ahead of the merge, and stayed if the merge failed. That case is now a conflict.
- A merge restarted whenever main's schema changed, so a few statements a second on other tables held up the queue for ever. The fault checker found it. After two restarts a merge now holds main's DDL off. Ignoring unrelated changes was not safe: the builder would have put an untouched function back as the source had it.
- A dry run ran no DDL, and said "would land" of rows that broke a new constraint. It now runs the merge against a deadline.
- `ALTER COLUMN n TYPE int USING n * 100` did nothing. The descriptions before and after are equal, and that was taken to mean no change. PostgreSQL's own regression scripts, run in a fork, found it.
- The same run found that a hash partition's constraint names its parent by OID, which was the scratch database's.
- Under `REPEATABLE READ`, the copy was made from the transaction's snapshot and lost rows that another session had committed since. It is now a serialization failure.
- A scratch database kept an extension that main had dropped, and showed it to branches. Each node had trusted its own memory of how the database was set up.
- `TestRandomMigrations` found the first mistake again in the merge, which compared definitions and so took a converted table for unchanged. The merge was refused, not wrong.
  Its other finds were all about which of two errors comes first. One remains: a row that breaks two unique constraints may be told of the other.
