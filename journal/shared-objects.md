# What a fork shares with main

## The problem

Tables, views and functions are copied from their descriptions. Some objects are not, because PostgreSQL reaches them by OID from values and expressions. Main can change those under a fork.

| Object | Chosen | Why not otherwise |
|---|---|---|
| Enum | `enum_range` and its kin are filtered, and a write, literal, parameter or cast refuses a later label | A copy for each generation would need every read of the column to go through text. |
| The function behind an operator, cast or aggregate; a cast to a domain | The expression checks the descriptions, and refuses once they differ | A check at rewriting would miss cached statements and generated views. |
| Materialized view | Side tables, like a table with no key; a refresh removes every row and adds every row | An eager copy would make `attach` copy rows. Retiring the side tables at each refresh would make a new generation, and lock forks out for the whole refresh. |

A refresh is recorded even when no cut exists. Skipping that is safe only while new cuts are held off, and a refresh can take minutes.

## Text search, extensions and casts

These have no descriptions, so main's DDL notes a digest of each, and a statement compares those of its cut with the current ones. Refusing the DDL was not an option, because main must stay ordinary.

The check was first a `CASE` around the expression. That hides `to_tsvector(…)` from its index, cannot hold a set, and cannot stand in `FROM`. A `SELECT` now makes its checks once, in its `WHERE`.
Elsewhere the `CASE` goes around an argument. Checking only the function that is named missed `gc_to_sec`, which calls `earth`; so any change to an extension's functions counts.

A row host used to replace a function and then take its description, which left a moment with no refusal. It now takes descriptions first.

## Default settings

`ALTER DATABASE` fires no event trigger, and a pooled backend has the defaults of the moment at which it connected. So a fork's time zone depended on which backend it got.

| Option | Against it |
|---|---|
| Keep them with each cut's sequence readings | A query for each fork's first login. |
| Set them all in every session | Work for every backend, on databases that never change one. |
| **An object of main's schema, which a cut renews when `pg_db_role_setting` or the configuration has moved** | Kept. The schema is cached by cut already. Backends log in with one baseline, and a session sets only what differs. |

A custom setting that main adds later cannot be taken from a backend that has it, so an earlier fork may read it where `current_setting` should fail.

## Export

PostgreSQL cannot `COPY` into a materialized view, and `pg_dump` refreshes it. A stale view, or one that calls `now()`, then has other rows than the branch showed. The script has the catalog call the
view a table while it inserts them. That needs a superuser; for others it refreshes and compares.

Exports also left out aggregates, operators, casts and text search, so a view that used one did not load. Taking main's current ones gave an earlier fork the wrong definition, and refusing then
kept its rows from being exported at all. The notes of main's DDL now hold each one's statement.
