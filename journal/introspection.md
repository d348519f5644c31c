# Introspection: copy the catalogs of a database that has the branch's schema

## The problem

A branch's tables are generated views in Tine's schemas. The real `pg_class` describes main as it is
now, plus those views and every other branch's. ORMs decide what to migrate from the catalogs, so a
branch that has just created a table must find it there, in the same transaction, and a fork must not
find a column that main added later.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Filter the real catalogs | Right only while the branch's schema is main's. |
| Keep an empty real table for each table of each schema generation | Each DDL statement makes a generation, and foreign keys tie the tables together. The names would still need their schemas renamed in every deparsed definition. |
| Make up catalog rows from `schema.Catalog` | It means writing `pg_get_indexdef` and its kin again, with their pretty forms and their rules for when to qualify a name, for four server versions. |
| Send catalog queries to the scratch database that plans DDL | Fails for a query that also reads rows, and for `IF NOT EXISTS (SELECT FROM pg_type ...)` in a `DO` block. Type OIDs would not match those in results. |
| **Copy the catalogs, and the functions' answers, from a database with that schema** | Chosen. PostgreSQL writes every definition, and the copy is a table that any statement can join. |

The source is main while it has the same generation, and a scratch database otherwise. There is one
copy for each generation and search path, because the path decides which names are qualified. A copy
of a small schema took about 60 ms of the database's time (14 copies in 846 ms, on a loaded machine).
`information_schema` and views such as `pg_indexes` needed no work: their own definitions go through
the rewriter, and so read the copies.

The test compares psql's `\d` commands, 29 catalog statements and `pg_dump --schema-only` with a plain
database: on a fresh fork, on a fork that main has left behind, and after a migration in the fork.

## Layers

A migration makes a generation with each statement, and its tool looks at the catalog between them. Each look copied everything: 11 s at 2,900 tables.

| Option | Verdict |
|---|---|
| One set of tables for all generations, each listing its rows | A `REPEATABLE READ` transaction does not see rows that Tine's connection adds after its snapshot, and only a new table can be frozen. Tryton migrates at that level. |
| A small copy in a schema of its own, over the parent's | About 90 stand-in functions for each look, and `CREATE SCHEMA` has every connection to the database plan all its statements again. |
| **Constants in two functions, over a base** | Chosen. The catalogs' own snapshot finds a function, whatever the transaction's. The stand-ins take the layer as an argument. |

Each row has an owner, the described object that it comes with, and a layer replaces all the rows of the owners that changed. A foreign key's triggers belong to the table that holds the key, so adding a child
does not copy a much-referenced parent again. Objects keep their OIDs by identity, so an unchanged child's `conindid` still finds its parent's index. A layer past 16 owners and twice the root of the number of tables
is flattened into a new base, from the rows that are already there.

With 1,000 tables, listing one table's columns after an `ALTER TABLE` took 519, 190 and 213 ms with `psql`'s start, against 187 ms on main (one run; load average about 90 on 32 cores).
`TestIntrospection` follows every reference by name after each of 25 steps. Its first form compared `relhastriggers`, which PostgreSQL leaves set after the last trigger has gone; a copy has it exact.

## Details that mattered

- The copy is made on Tine's own connection, after the client's transaction may have taken its snapshot.
  Ordinary rows would be invisible to it, and the branch would seem to have no tables. They are loaded
  with `COPY FREEZE`.
- Definitions must be spelled under the user's search path, where the user's functions could stand in for
  ours. The queries are declared as cursors first, and fetched after the path is set.
- `pg_node_tree` has no input function. The copies hold expressions as text, and `pg_get_expr` returns it.
- A catalog with under 100 rows is a view over a constant. Making 22 tables and their TOAST files took about 13 ms each on a loaded machine, for every look at a new schema.

- Operators, collations, text search objects and the like are not copied, and their real rows name main's schemas, functions and types. So a scratch database's objects take main's OIDs where main has the same
  identity. With hashes instead, `pg_dump` of a migrated fork stopped at `schema with OID 2200 does not exist`.
- A scratch database has only stubs of compiled functions, since its role may not create them, and a dump showed the stubs. Creating real ones there as a superuser would lend that right to a column's default.
  Main's rows are grafted over the stubs' instead.

## What failed

- `pg_dump` failed four ways in turn. It selects `tableoid`, which a subquery lacks. It sets
  `restrict_nonsystem_relation_kind`, which shuts out views. It unions a `regclass` with an `oid`. And it
  sets an empty search path, which the door took to mean the default, so its output had unqualified names.
- The scratch copy gave a column its domain's default as its own. The same test found it.
- `regclass` prints through a C function that reads the real catalog. The isolation test read the name of a sibling's function from
  `(n::oid::regproc, 1)` over a range of OIDs, so a cast turns others' OIDs into zero. Where a value becomes text it is wrapped in a lookup.
  The rewriter has no types, and follows values from their casts by name; the lookup is overloaded to leave other types alone, so a wrong guess is harmless.
  The door gives a result its type back.
- That does not close the leak. `coalesce(NULL::regproc, n)` makes such a value with no cast, and `RAISE` of the record that holds it printed real names.
  Replacing these types by domains over `oid` would close it, but then every place that the rewriter misses prints a number, even for main's tables. It was not built.
- ActiveRecord's first `'jsonb'::regtype` after a DDL failed with "function does not exist": a transaction hears of functions that another connection has made only when it takes a new lock.
- JDBC asks the catalogs about the table and column number in a row description, which were those of Tine's views. The binder now carries each result's origin.

## Joins

One table's constraints, by `information_schema.table_constraints` joined to `constraint_column_usage`, took 3 s in a fork and 7 ms on main. A schema tool asks that of each table.
The first guess, in an independent trial, was the view's estimate of one row, and its cure to compute that view once for each copy. But main's plan has the same estimate and the same nested loops.
The difference was that PostgreSQL's own rows came through a security barrier, which takes no parameter from a join. Each step read all 3,600 of `pg_attribute`'s again.

| Option | Against it |
|---|---|
| Compute the slow views once | It mends only those views, and costs each copy their time. |
| Drop the barrier | A cheap function of the user's could be shown main's rows before the filter. |
| **Copy PostgreSQL's own rows into indexed tables, once for each release** | Kept. Only temporary objects stay behind the barrier. |

After a fork's own DDL the plans were still bad: the planner can give parameters to a subquery, but not to the `unnest` that holds a layer, and so to no arm of the union. `OFFSET 0` makes it a subquery.

Milliseconds with 60 tables, the best of three on a busy machine. Each column adds one change.

| | Main | Before | The copy | And the layer as a subquery |
|---|---|---|---|---|
| That query | 6–11 | 2,974 | 24 | 23 |
| With `columns` too, as drizzle-kit has it | 14–36 | 2,852 | 21 | 30 |
| Foreign keys with their columns | 12–27 | 368 | 11 | 16 |
| The same after an `ALTER TABLE` | | 100 | 923 | 25 |
| ActiveRecord's foreign keys, after it | 1 | 71 | 60 | 4 |

ActiveRecord's list of one table's columns still takes 9 to 13 ms against 0.7. That was not traced.

## Two counters on a row host

On a host a relation has main's OID, and a type, function or temporary table has the host's. Both counters start at 16384, so on a small database they meet. The copied facts were keyed by OID alone, and
`format_type` could give a table's name. An extension's function that met a table was left out.

No SQL sets a server's counter, and drawing it into a range of its own would take billions of draws. So the two may meet: facts and comments now say which catalog they are of. Only `pg_class` mixes both
counters, and there the host draws past a branch's relations before it makes a temporary one.
