# Columns that hold the OIDs of objects

## The problem

A `regproc`, `regtype`, `regnamespace` or `regclass` is a number that PostgreSQL prints by its catalogs. A branch has a copy of the catalogs, made in a scratch
database and numbered again. Only tables, views and sequences keep main's numbers there, since only their descriptions record one. A row host numbers everything but those for itself.

So a stored value read as a number, or as another object, after a rename or a drop on either side. Some twenty files in `bugs/` each mend one route: a rename in the fork, on main, on a host,
in an export, in a revert. Each was followed by a tester's next route, and five cases were still open.

## Options

| Option | Why not, or why |
|---|---|
| Describe every object's OID, indexes and row types too | It does not reach hosts. A table with no key is followed there by a digest of its rows' text, which both servers must spell alike. |
| Check each value, at any depth, as a host copies it | Built earlier and undone: 100,000 composites held up every fork of the host for 16 s, where it had been 2 s. |
| Refuse the whole table | One `regproc` in a table of jobs would stop every test of the jobs. |
| **Refuse the column, by its type** | Chosen. It costs nothing for each row, and needs no knowledge of what has been renamed. |

## How

The binder marks a table's column by its type (`bind.Stores`). `alias/stored.go` refuses a statement that names a marked one: by name, by a star, by a whole row, by position in an `INSERT`, or through its default.
`NEW.x` has no type until it is planned, so it gets the existing check at that time, and only if some table has a refused column of that name.

A plain `regclass` is the one kind that applications do store, in logs and registries. It goes on working for the relations whose numbers last. The casts could not simply refuse an index, since every ORM
runs `indexrelid::regclass`. So only a statement that also names a stored `regclass` is held to that.

## What the refusal alone did not mend

An `UPDATE` of another column carries the value along. On main's server that is the same number. From a host it goes back as text, by the host's names, and after main had renamed the schema that text was the host's
number: a wrong value on main. So a host refuses to change such rows, and the copy between servers refuses them too, since a cascade passes no check of a statement.

## Deleted

The text of composites with numbers inside for mirrors; an export's names for functions, types, row types and schemas; and a host's search for which of its relations differ from main's. It now refuses any but PostgreSQL's own.

## What a second reader found

- A join of a stored `regclass` with `pg_class.oid` could silently miss an index, and `pg_get_indexdef` of one was null. `alias/compared.go` casts the column wherever it may meet an OID, and the cast refuses.
  Casting every read would have been simpler, but `WHERE named = 't'::regclass` would then fail on other rows, and lose its index.
- A trigger reached a refused column by `to_jsonb(NEW)`, `OLD::text`, `ROW(NEW.*)` and `(NEW).x`. The whole row now has the check that any record has, which also refuses a plain `regclass`, since that would be printed by main's names.
- Rows that a host had copied before were not vetted. The upgrade copies those tables again.
- The catalogs' functions had changed and their format had not, so a copy from before the upgrade would have lacked the refusal.
- Of the deleted cases, those on a row host, after a refresh and in an export had no test of the refusal. `merges/B-a-column-of-oids-is-refused-on-every-route` has them.

## Left

A `regclass` that is read as an `oid`, and compared in a later statement, is a number like that in any column of type `oid`.
