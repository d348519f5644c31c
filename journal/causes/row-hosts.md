# A row host is another server

A host has main's rows under other object numbers, with other extensions, and a little later. Values that hold such a number were misread, and one table that a host could not build stalled all the rest.

The first kind ended with [one refusal, by the column's type](../stored-object-numbers.md), after many fixes of single types. See also [how a host follows main](../following-main.md).

- [A branch on a row host could not draw from a later sequence](../bugs/a-branch-on-a-row-host-could-not-draw-from-a-later-sequence.md)
- [A fork on a row host cannot look up a `regclass` key (open)](../bugs/a-fork-on-a-row-host-cannot-look-up-a-regclass-key.md)
- [A fork on a row host cannot read a `regclass` column that it added (open)](../bugs/a-fork-on-a-row-host-cannot-read-a-regclass-column-that-it-added.md)
- [A fork with its mirror failed once a later fork had missed it](../bugs/a-fork-with-its-mirror-failed-once-a-later-fork-had-missed-it.md)
- [A fork with its mirror failed while its parent's host was down](../bugs/a-fork-with-its-mirror-failed-while-its-parents-host-was-down.md)
- [A function that sets a custom setting broke the catalogs on a row host](../bugs/a-function-that-sets-a-custom-setting-breaks-the-catalogs-on-a-row-host.md)
- [A label that was added during a backup stalled the restored row host](../bugs/a-label-added-during-a-backup-stalls-the-restored-row-host.md)
- [A merge that landed during a host's removal stalled it](../bugs/a-merge-during-a-hosts-removal-stalled-it.md)
- [A merge fails while clients fill its row host (open)](../bugs/a-merge-fails-while-clients-fill-its-row-host.md)
- [A merge just after main renamed a label failed for good on a row host](../bugs/a-merge-just-after-main-renames-a-label-fails-for-good-on-a-row-host.md)
- [A regclass from a row host landed as another relation](../bugs/a-regclass-from-a-row-host-lands-as-another-relation.md)
- [A `regclass` in a composite from a row host lands as another relation](../bugs/a-regclass-in-a-composite-from-a-row-host-lands-as-another-relation.md)
- [A `regclass` of a composite type landed as a row host's number](../bugs/a-regclass-of-a-composite-type-lands-as-a-row-hosts-number.md)
- [A `regnamespace` on a row host is a number once main renames its schema](../bugs/a-regnamespace-on-a-row-host-is-a-number-once-main-renames-its-schema.md)
- [A `regproc` on a row host does not follow a renamed function](../bugs/a-regproc-on-a-row-host-does-not-follow-a-renamed-function.md)
- [A `regproc` on a row host did not follow main's exchange of names](../bugs/a-regproc-on-a-row-host-does-not-follow-mains-exchange-of-names.md)
- [A `regproc` on a row host was a number once main moved its function to a new schema](../bugs/a-regproc-on-a-row-host-is-a-number-once-main-moves-its-function-to-a-new-schema.md)
- [A row host misread a regclass of a partition or a composite type](../bugs/a-row-host-misread-a-regclass-of-a-partition-or-a-composite-type.md)
- [A row host misread a regclass of a table whose row type is used](../bugs/a-row-host-misread-a-regclass-of-a-table-whose-row-type-is-used.md)
- [A row host misreads a `regclass` inside a composite](../bugs/a-row-host-misreads-a-regclass-inside-a-composite.md)
- [A row host misreads a `regclass` of an extension's relation](../bugs/a-row-host-misreads-a-regclass-of-an-extensions-relation.md)
- [A row host that lent a table was never removed](../bugs/a-row-host-that-lent-a-table-is-never-removed.md)
- [A row host upgraded from 0.2.0 stopped following main](../bugs/a-row-host-upgraded-from-0-2-0-stops-following-main.md)
- [After a restore, a row host's branch lost its own sequence](../bugs/after-a-restore-a-hosts-branch-loses-its-own-sequence.md)
- [After a restore, main reused the OID of a table on a row host](../bugs/after-a-restore-main-reuses-the-oid-of-a-hosts-table.md)
- [An index on the whole row stops a row host](../bugs/an-index-on-the-whole-row-stops-a-row-host.md)
- [A table partitioned by hash could not be written on a row host](../bugs/hash-partitioned-table-cannot-be-written-on-a-row-host.md)
- [A merge into a fork on another row host ignored its parent](../bugs/merge-into-a-fork-on-another-row-host-ignores-its-parent.md)
- [A merge into a fresh fork on a row host missed conflicts](../bugs/merge-into-a-fresh-fork-on-a-row-host-misses-conflicts.md)
- [Removing a host discarded a fork that had nothing of it](../bugs/removing-a-host-discarded-a-fork-that-had-nothing-of-it.md)
- [Removing a host discarded an earlier borrower that had nothing of it](../bugs/removing-a-host-discarded-an-earlier-borrower.md)
- [Renaming the collation of a type's field stalled row hosts](../bugs/renaming-the-collation-of-a-types-field-stalls-row-hosts.md)
- [A row host doubled a partition that was attached while it copied](../bugs/row-host-doubles-a-partition-that-is-attached-while-it-copies.md)
- [A row host lost a column's text search configuration](../bugs/row-host-loses-a-columns-text-search-configuration.md)
- [A row host stalled on a column that named a role](../bugs/row-host-stalls-on-a-column-that-names-a-role-or-procedure.md)
- [A row host stalled on a domain whose check called an SQL body](../bugs/row-host-stalls-on-a-domain-whose-check-calls-an-sql-body.md)
- [A row host stalled on an older version of citext](../bugs/row-host-stalls-on-an-older-version-of-citext.md)
- [A row host stalled on an older version of an extension](../bugs/row-host-stalls-on-an-older-version-of-pg-stat-statements.md)
- [A row host stalled once a truncated table's index lost its extension](../bugs/row-host-stalls-once-a-truncated-tables-index-loses-its-extension.md)
- [A row host stalls when main drops an extension under a GIN index](../bugs/row-host-stalls-when-main-drops-an-extension-under-a-gin-index.md)
- [A type of a table's rows cannot be made on a row host](../bugs/type-of-a-tables-rows-cannot-be-made-on-a-host.md)
