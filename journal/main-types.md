# Types that main changes under its forks

## Problem

Side tables have columns of main's own enums and composite types, and generated views name them. Main's `ALTER TYPE … RENAME VALUE` would have changed what earlier forks read, and `DROP TYPE` tripped over
Tine's columns. Both were refused while a fork lived, which with forks always alive is for ever. The usual way to remove an enum's label is to rename the type, make another, convert the column and drop the first,
and three of those four statements failed or broke a fork. PostgreSQL's regression suite, with its DDL on main, had 33 such statements.

## Options

| Option | Against it |
|---|---|
| A copy of each type for each generation | A cast through text on every read of such a column, and no index, whether or not main ever changes the type. |
| A domain as a stable second name | An enum's operators do not take a domain over it. |
| Leave the original to the forks, and let main drop a decoy | Serves only `DROP`. Main's tables cannot be moved to a decoy without a rewrite. |
| Translate labels as they are read, as a branch does for its own rename | Copies no table, but cannot serve a key or a composite type, and a merge would take the translation for the branch's change. |
| **Record where the type went, and copy it only when it changes** | A changed label copies the tables that store the type. |

Only the last was built. A rename copies nothing, since the OID stays. For anything else the rehearsal ignores every dependency of Tine's, and reports the types whose meaning differs afterwards. Those, and
the types that contain them, are copied to schemas of their own. Tables that store them are retired as for `ALTER COLUMN TYPE`, and the retired side tables are converted to the copies.

## Telling the nodes

This was why it had not been done: a node caches a generation as immutable, and one that had not heard would resolve the old name to main's new type of that name, with no error.

Rewriting the stored descriptions would race with a branch's DDL, which would store the old names again. So moves are applied when a catalog is loaded. Each statement's moves begin an **era**, and every
stored generation says which era it is spelled in.

| Way to stop a stale statement | Against it |
|---|---|
| Check the era in every statement's gate | A cost on every read, for an event that comes once a month. |
| Drop the generated objects that depend on the type | A function's body names it with no dependency, and a cascade can take a view's trigger and leave the view. |
| Drop all generated schemas | Waits for every fork's open transaction. |
| **Rename all generated schemas** | Takes no lock on any view. A transaction that spans the rename can fail once. |

A statement that misses its schema already starts again. One that reads no table already asks for its generation first, and now gets the era with it. The era is the body of a function, so that
every snapshot sees the latest, as it does of the types.

## What went wrong

- Reading text into a copy runs the checks of any domain inside it, as a superuser, on old rows that need not pass them. Such domains are copied too, and get their checks after the values.
- Replacing names in a deparsed definition could hit a string. Instead the originals are moved into the copies' schemas, deparsed, and moved back by a rollback.
- A row host makes no copy: it renames its own type, and its columns follow. In one run of two it stopped at `relation already exists`. Main spells a type by its latest name whatever the snapshot,
  so the host had been given the new name before the move. A pull now starts again if its snapshot is not of the latest era.
- An index on an attribute of a composite column depends on a column of the type's relation, and not on the type.

An extension's type cannot be copied, since its operators go with the extension. Reading `citext` as `text` would answer differently with no error, so earlier forks refuse those tables.
