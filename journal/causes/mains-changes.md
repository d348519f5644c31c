# Main changes under its forks

Tine follows main by triggers, inside its users' transactions. It therefore has their snapshot and adds to their locks, and it misses whatever fires no trigger. Object numbers, which it took for identities, change at
`pg_upgrade` and when they wrap.

A change here is not tested until it has run under `REPEATABLE READ`, beside other DDL, and through a dump and restore. See [following main's DDL](../following-main-ddl.md) and [keeping main's tools working](../ordinary-main.md).

- [A fork's functions vanished from its catalogs in a database that was once upgraded](../bugs/a-forks-functions-vanish-from-its-catalogs-in-a-database-that-was-once-upgraded.md)
- [A fork's write aborted main's migration](../bugs/a-forks-write-aborts-mains-migration-with-a-deadlock.md)
- [A grant on a new schema failed a new fork's first statement](../bugs/a-grant-on-a-new-schema-fails-a-new-forks-first-statement.md)
- [A serializable CREATE TABLE fails beside a writer that reads pg_depend (open)](../bugs/a-serializable-create-table-fails-beside-a-writer-that-reads-pg-depend.md)
- [After OIDs wrapped, a fork's new object took the identity of one of main's](../bugs/after-oids-wrap-a-forks-new-object-replaces-one-of-mains.md)
- [After OIDs wrapped, main took the number of a fork's object](../bugs/after-oids-wrap-main-takes-the-number-of-a-forks-object.md)
- [After OIDs wrap, main can take the number of an object that a merge made](../bugs/after-oids-wrap-main-takes-the-number-of-a-merged-object.md)
- [After `pg_upgrade` a fork's catalogs were wrong, or panicked](../bugs/after-pg-upgrade-a-forks-catalogs-are-wrong-or-panic.md)
- [After pg_upgrade, forks ran a function that main had replaced](../bugs/after-pg-upgrade-forks-run-a-function-that-main-has-replaced.md)
- [Altering a type waits for as long as migrations roll back (open)](../bugs/altering-a-type-waits-for-as-long-as-migrations-roll-back.md)
- [An unrelated operator on main failed a new fork](../bugs/an-unrelated-operator-on-main-fails-a-new-fork.md)
- [A fork's catalogs repeated text columns once main dropped an extension under a domain](../bugs/catalogs-repeat-text-columns-once-main-drops-an-extension-under-a-domain.md)
- [A column of a temporary type took its table from forks](../bugs/column-of-a-temporary-type-takes-its-table-from-forks.md)
- [A column that comes back is misplaced in forks, and costs partitions their grants](../bugs/column-that-comes-back-misplaces-forks-and-drops-grants.md)
- [A concurrent drop of an index of text held up main's writers](../bugs/concurrent-drop-of-an-index-of-text-blocks-mains-writers.md)
- [Concurrent index statements blocked main's writers](../bugs/concurrent-index-statements-block-mains-writers.md)
- [DDL that queued behind other DDL tripped over Tine's view](../bugs/ddl-that-queues-behind-other-ddl-on-main-trips-over-tines-view.md)
- [A decoding plugin that asks for rewrites gets forks' rows](../bugs/decoding-with-rewrites.md)
- [A detached partitioned table loses its history](../bugs/detached-partitioned-table-loses-its-history.md)
- [Dropping a table partitioned by hash broke it in forks](../bugs/dropping-a-hash-partitioned-table-on-main-breaks-it-in-forks.md)
- [Dropping a role made main's dumps unrestorable](../bugs/dropping-a-role-makes-mains-dump-unrestorable.md)
- [Dropping a schema waited for as long as migrations rolled back](../bugs/dropping-a-schema-waits-for-as-long-as-migrations-roll-back.md)
- [Dropping a schema waited for as long as other migrations overlapped](../bugs/dropping-a-schema-waits-for-as-long-as-other-migrations-overlap.md)
- [Dropping a temporary table made main's transactions queue](../bugs/dropping-a-temporary-table-makes-mains-transactions-queue-and-deadlock.md)
- [Dropping two unrelated schemas on main deadlocked](../bugs/dropping-two-unrelated-schemas-on-main-deadlocks.md)
- [A fork broke a foreign key while main truncated the child](../bugs/fork-breaks-a-foreign-key-while-main-truncates-the-child.md)
- [A fork taken during a concurrent detach lost another table](../bugs/fork-taken-during-a-concurrent-detach-loses-an-unrelated-table.md)
- [A fork taken during a concurrent detach showed the partition empty](../bugs/fork-taken-during-a-concurrent-detach-shows-the-partition-empty.md)
- [The history of a hot row without a key grew for as long as a fork lived](../bugs/history-of-a-keyless-hot-row-grows-for-as-long-as-a-fork-lives.md)
- [A dropped identity column broke every fork's catalogs](../bugs/identity-column-dropped-on-main-breaks-every-forks-catalogs.md)
- [An index on a function of a trusted function of the row is refused](../bugs/index-on-a-function-of-a-trusted-function-of-the-row-is-refused.md)
- [An index whose argument depends on the row is refused as constant](../bugs/index-whose-argument-depends-on-the-row-is-refused-as-constant.md)
- [A large table with a temporal key could not be truncated](../bugs/large-table-with-a-temporal-key-cannot-be-truncated-on-main.md)
- [Main could not drop a column of a table keyed by ltree](../bugs/main-cannot-drop-a-column-of-a-table-keyed-by-ltree.md)
- [Main could not drop a materialized view under REPEATABLE READ](../bugs/main-cannot-drop-a-materialized-view-under-repeatable-read.md)
- [The user's event triggers fired for Tine's tables](../bugs/mains-own-event-trigger-fires-for-tines-tables-and-fails-every-create.md)
- [A rewrite, update, TRUNCATE and reload erased the history](../bugs/migration-that-reloads-a-table-takes-a-snapshots-rows.md)
- [A partition's new expression showed in earlier snapshots](../bugs/new-expression-of-a-partition-shows-in-earlier-snapshots.md)
- [No earlier fork could be opened after pg_upgrade](../bugs/no-fork-can-be-opened-after-pg-upgrade.md)
- [A parallel restore into main deadlocked](../bugs/parallel-restore-into-main-deadlocks-and-leaves-out-indexes.md)
- [A parallel restore of partitions deadlocked, and left out rows](../bugs/parallel-restore-of-partitions-deadlocks-and-leaves-out-rows.md)
- [pg_typeof failed in earlier forks once main dropped an extension under a domain](../bugs/pg-typeof-fails-in-earlier-forks-once-main-drops-an-extension-under-a-domain.md)
- [pg_upgrade failed once a fork had changed its schema](../bugs/pg-upgrade-fails-once-a-fork-has-changed-its-schema.md)
- [After pg_upgrade to the same version, a schema change could reach other sessions](../bugs/pg-upgrade-to-the-same-version-lets-a-schema-change-reach-other-sessions.md)
- [Range types that came and went failed a fork's statement](../bugs/range-types-that-come-and-go-fail-a-forks-statement.md)
- [A rename waited for DDL on every other table](../bugs/rename-on-main-waits-for-and-deadlocks-with-ddl-on-other-tables.md)
- [A rename under REPEATABLE READ made a table unwritable](../bugs/rename-under-repeatable-read-makes-a-table-of-main-unwritable.md)
- [Renaming a label failed after a write with a deferred key](../bugs/renaming-an-enum-label-fails-on-main-after-a-write-with-a-deferred-key.md)
- [Changing a type on main dropped a fork's temporary table](../bugs/renaming-an-enum-label-on-main-drops-a-forks-temporary-table.md)
- [Renaming an unused type on main fails a fork's transaction](../bugs/renaming-an-unused-type-on-main-fails-a-forks-transaction.md)
- [A row that passed through a deferred key hid its holder](../bugs/row-that-passes-through-a-deferred-key-hides-its-holder-from-snapshots.md)
- [Schema merges panicked in a database that had once been upgraded](../bugs/schema-merges-panic-in-a-database-that-was-once-upgraded.md)
- [A second rewrite hid the first from a fork's transaction](../bugs/second-rewrite-on-main-empties-a-table-in-a-forks-transaction.md)
- [Serializable writers of different rows fail each other on main](../bugs/serializable-writers-of-different-rows-fail-each-other-on-main.md)
- [A snapshot showed a later row once its table was truncated](../bugs/snapshot-shows-a-later-row-once-a-table-with-a-deferred-key-is-truncated.md)
- [A STABLE function read an empty table while main rewrote it](../bugs/stable-function-in-a-fork-reads-an-empty-table-when-main-rewrites-it.md)
- [A table hashed by an enum cannot be written once main drops it](../bugs/table-hashed-by-an-enum-cannot-be-written-once-main-drops-it.md)
- [A table keyed by a domain over an enum could not be written](../bugs/table-keyed-by-a-domain-over-an-enum-cannot-be-written-on-main.md)
- [A table made by EXPLAIN ANALYZE was missing from forks](../bugs/table-made-by-explain-analyze-is-missing-from-forks.md)
- [A TRUNCATE that lost its inner deadlock stopped the following of DDL](../bugs/truncate-that-meets-a-forks-reader-stops-following-mains-ddl.md)
- [A TRUNCATE trigger that deleted rows doubled them in snapshots](../bugs/truncate-trigger-that-deletes-rows-doubles-them-in-snapshots.md)
- [A TRUNCATE under REPEATABLE READ took a snapshot's rows](../bugs/truncate-under-repeatable-read-takes-a-snapshots-rows.md)
- [With no fork alive, one TRUNCATE blocked all others](../bugs/truncate-with-no-fork-alive-blocks-forks-and-other-truncates.md)
- [Truncating any table failed every fork's transaction](../bugs/truncating-an-unrelated-table-on-main-fails-a-forks-transaction.md)
- [A user's schema named like Tine's was left out of dumps](../bugs/users-schema-named-like-tines-is-left-out-of-mains-dump.md)
