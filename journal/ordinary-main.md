# Keeping main's tools working

## Problem

With Tine attached, the owner's `pg_dump` failed on Tine's schemas. A superuser's dump held forks' rows, and a dump of one table held a trigger whose function was missing. A publication of all tables streamed
unmerged rows, and made Tine's own updates fail for want of a replica identity. `pg_repack` never ended, because Tine had adopted its log table and would not let its type be dropped.

## Dumps

`pg_dump` skips an object for two reasons only: its schema's name begins with `pg_`, or `pg_depend` gives it to an extension.

| Option | Against it |
|---|---|
| Schemas named `pg_tine*` | `pg_upgrade` would leave them behind, and creating each generated schema would need `allow_system_table_mods`. |
| Real membership of an extension | A cascade that reaches a member drops the extension (`findDependentObjects`), and users' cascades do reach generated views. An extension of Tine's own would appear in the dump as `CREATE EXTENSION`. |
| **Rows in a table that inherits from `pg_depend`** | Few have seen it done |

Only the last was built. `pg_dump` reads the catalogs with SQL, and so sees the child's rows. The server scans `pg_depend` directly, and does not. The rows name `plpgsql`, which is never dumped. Grants on an extension's members are dumped
where they differ from `pg_init_privs`, so Tine keeps that equal to them. Default privileges cannot be members, and Tine no longer sets any.

Triggers have no membership. Marking them internal hides them, but then only a superuser may run `DISABLE TRIGGER ALL`, which fixture loaders do. A trigger that is its own parent passes for a partition's clone, and is left out with no such effect.

## pg_upgrade

It copies the schema with `pg_dump`, and must get everything. The child table is in `information_schema`, which it leaves behind, and has a check constraint that folds to `deptype <> 'e'` on a server started the way that `pg_upgrade` starts one.
The planner then skips the child. With `constraint_exclusion` off it would not, and the upgrade should stop at the missing tables.

No such switch exists for triggers, and a new server without them would take writes and keep no history. The only code that a restore runs is an immutable function in an index's definition, so an index on an empty table puts the triggers back.
That function lies about being immutable. The alternative was a manual step before each upgrade, or forks that are silently wrong after one.

PostgreSQL 18's `pg_upgrade` at first refused the child table: a catalog's columns are `NOT NULL` without a constraint to inherit.

The switch was first a guess from the two settings that `pg_upgrade` passes, so a server that its owner had shut to the network in the same way would have dumped Tine's tables. It now also calls one of
`pg_upgrade`'s own functions, which fails on any other server. The test goes from 15 to 18, dumps both with 18's `pg_dump`, changes a type on each side, and then looks for anything that detaching has left in the catalogs.
Its first failure was not Tine's: Debian's build of 15 gives every column an option that another build rejects.

A second look found nothing plainer. Giving only Tine's schemas to an extension would need no child table, but `pg_dump` still dumps what such a schema contains.

## Publications

`is_publishable_class` admits every logged table with an OID of 16384 or more. Unlogged side tables would not survive a crash, and an OID cannot be chosen. So the publication changes instead: it becomes one of the user's schemas, which
an event trigger keeps complete. That happens before Tine writes its first row, since decoding judges each change by the catalogs of its moment. Plugins that use no publication would still see the rows, but decoding skips any table whose `relrewrite` is set, so Tine's have it set.

## Mirrored indexes

A mirror of a partial index had no predicate, and so rejected long values that main's index leaves out. It now has the same one, unless its columns are small.

An empty table's indexes all cost the same, so a search by key could be planned on a mirror `(branch, x)`, and then read all of a branch's versions for each row: updating 12,000 rows took 4.4 to 5.3 s in place of 0.4.
`WHERE NOT tine_deleted` keeps the write path off the mirror, but reads by key have that condition too. `WHERE x IS NOT NULL` is implied only by a search on `x`. The price is that a search for NULLs scans the branch's own versions.
