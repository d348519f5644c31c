# Forks' names in main's catalogs

## Problem

PostgreSQL has no `CREATE TYPE IF NOT EXISTS`, so migrations ask `pg_type` for the name first, and most name no schema. A fork's type was a real one, under its own name in a schema `tine_a_*`.
Once any rollout had tried a migration, production's run of it skipped the type and then failed. An independent test (a model's) met this with Supabase Storage's migrations.
They connect straight to PostgreSQL, so nothing that the door does for main could help.

## What showed

A fork made one of everything, with names that start with `zz`, and used each. Then main made the same, and dropped it under a fork. One query searched every column of type `name` in every catalog.
That query is now `TestMainsCatalogsHoldNoNameThatOnlyForksHave`. It found 38 rows the first way and 36 the second.

| Kind | In | Wrong guess |
|---|---|---|
| Enums, domains and composite types, with their arrays and a domain's constraints | `tine_a_*` | |
| Sequences, and a branch's position in one of main's | `tine_a_*` | Main's own sequence stayed in `pg_class` after main had dropped it. |
| The table that anchors hash partitions, with its row type, `NOT NULL` constraints and identity sequences | `tine_a_*` | Tables were thought safe. |
| Copies of functions and procedures, and `INSTEAD OF` triggers | `tine_g_*` | Calling one of main's functions was enough. |
| The copies that main leaves of types, row types, ranges with their constructors, and collations | `tine_was_*` | So "drop the type, and create it unless it exists" failed on main beside any fork. |

Tables, views, indexes, tables' constraints and triggers, schemas and databases had numbers for names already.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Filter the catalogs at main's door | Migrations connect directly. |
| Hide rows of `pg_type`, with row security or a view in its place | It does not bind a superuser, a managed main allows neither, and every driver reads that table. |
| Keep all forks on row hosts | A merge still copies types to main's server, and a first installation has no host. |
| Store a fork's enums as text | Order, casts, arrays and errors would be Tine's to write. It does nothing for functions. |
| A number for each name, and a table from numbers to names | Every message needs the right generation's table: a failure at `COMMIT`, a temporary function, a merge's conflict and the server's own log have none. |
| **A prefix, `tine__`** | `LIKE '%name'` still finds it. A name of over 57 bytes needs a digest, and only that needs the table. |

Types already had a real name apart from their own, since main may rename one under a fork. So catalogs, casts, dumps, drivers and merges needed no change. What was left is what PostgreSQL derives from a name by itself:

| It derives | Kept by |
|---|---|
| Messages, their fields, and `GET STACKED DIAGNOSTICS` | Taking the prefix out. An error's type and schema had been the annex's, and are now the user's too. |
| The alias and columns of a function in `FROM` | An alias that the rewriter adds |
| `f.parameter` in SQL | Replacing `f`, unless a relation of that name may have the column |
| `f.parameter` in PL/pgSQL | A block labelled `f` around the body, with an alias for each such variable. Replacing `f` would have to tell it from tables and labels, and would lose the errors of `#variable_conflict`. |
| The order of a view's triggers | Numbering them. A digest would not keep it. |

## The upgrade

Stored generations name real types, and so do the descriptions of side tables. Rewriting those on main and on each host was not needed: [an era](main-types.md) says that types have moved, and hosts follow it.
So the upgrade renames every such type in one era. Sequences and anchors are known by OID, and generated schemas are handed to reclaim.

The first run printed `tine_was_3_17445.zz_bytes` for `COLLATION FOR`. A catalog kept a copy's second move as if a user had known the copy by its name. It now keeps no move from a schema of Tine's,
which also spares each fork a list of all its siblings' types.

On a managed main the upgrade first failed with `must be owner of function`: PostgreSQL gives a range's constructors to its bootstrap superuser. There they keep their names.

A type that lives only on a row host is in none of main's eras. It keeps its old name, and shows on main's server if a merge later copies it there, until its branch is reclaimed.

## What stays

Labels and column names are values that PostgreSQL reads and prints, and mean nothing without their type or table. Temporary objects are the session's own, as on any database.
Tine's fixed tables have plain names, such as `tine.state`, and a row type cannot be renamed apart from its table. They show whether or not there is a fork. Renaming them touches most of Tine's SQL, and was not done.

Changed check: `TestPositionsThatABranchHasLeftAreReclaimed` counts positions by their hidden name.
