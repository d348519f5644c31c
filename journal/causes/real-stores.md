# The real stores have other writers, and hold more than Tine models

Attach, write-back, detach, export and restore cross the edge of Tine. Outside it nothing is atomic, others write at any time, and a copy of a cluster looks like the cluster.
The worst entries deleted something because Tine had no record that it mattered.

So each store carries its owner's mark, a deletion needs proof of what it deletes, and what an export cannot carry is refused by name. See [write-back](../write-back.md) and [the limits of the stores](../limits-of-the-stores.md).

- [A backup of 0.2.0 was restored without its row hosts](../bugs/a-backup-of-0-2-0-is-restored-without-its-row-hosts.md)
- [Stores of the wrong kind hid files and spoiled objects](../bugs/a-bucket-as-the-file-store-hides-files-and-a-directory-as-the-object-store-spoils-them.md)
- [A database with hundreds of tables could not be detached](../bugs/a-database-with-hundreds-of-tables-cannot-be-detached.md)
- [A detach that was killed near its end could not be finished](../bugs/a-detach-that-is-killed-near-its-end-cannot-be-finished.md)
- [A file renamed over a busy one left the real tree](../bugs/a-file-renamed-over-a-busy-one-leaves-the-real-tree.md)
- [A folder marker over real keys stopped a detach](../bugs/a-folder-marker-over-real-keys-stopped-detach.md)
- [A folder marker over real keys stops detach (open)](../bugs/a-folder-marker-over-real-keys-stops-detach.md)
- [A huge sparse file held up write-back](../bugs/a-huge-sparse-file-holds-up-write-back.md)
- [A key with an empty or dot segment reached another real object](../bugs/a-key-with-an-empty-or-dot-segment-deletes-another-real-object.md)
- [A rehearsal of an earlier release's backup took the live tree](../bugs/a-rehearsal-of-an-earlier-releases-backup-takes-the-live-tree.md)
- [A rehearsed restore emptied the live row host](../bugs/a-rehearsed-restore-empties-the-live-row-host.md)
- [A rehearsed restore took a stopped cluster's tree](../bugs/a-rehearsed-restore-takes-a-stopped-clusters-tree.md)
- [A removed directory with a socket in it stopped detach, and a rescan could not mend that](../bugs/a-removed-directory-with-a-socket-stops-detach-and-rescan-cannot-mend-it.md)
- [A rescan parted hard links whose directory had been renamed](../bugs/a-rescan-parts-hard-links-whose-directory-was-renamed.md)
- [A restore on empty stand-ins deleted the live cluster's blobs](../bugs/a-restore-on-empty-stand-ins-deletes-the-live-clusters-blobs.md)
- [A sequence that moved during a backup was on no server after the restore](../bugs/a-sequence-that-moves-during-a-backup-is-on-no-server-after-the-restore.md)
- [A slow batch put an attach's listing back to its start](../bugs/a-slow-batch-puts-an-attachs-listing-back-to-its-start.md)
- [A throttled or archived object gave 500](../bugs/a-throttled-or-archived-object-gave-500.md)
- [After a restore, a diff or an export said that a live fork was discarded](../bugs/after-a-restore-a-diff-or-export-says-that-a-live-fork-is-discarded.md)
- [An attached file's time past 2262 wrapped](../bugs/an-attached-files-time-past-2262-wraps.md)
- [An earlier release's backup was restored on the live stand-ins](../bugs/an-earlier-releases-backup-is-restored-on-the-live-stand-ins.md)
- [An export lacks an extension that main has since dropped (open)](../bugs/an-export-lacks-an-extension-that-main-has-since-dropped.md)
- [An export loaded money as other amounts](../bugs/an-export-loaded-money-as-other-amounts.md)
- [An export lost a collation's ctype](../bugs/an-export-loses-a-collations-ctype.md)
- [An export renames a partition's index, and makes inherited columns local](../bugs/an-export-renames-a-partitions-index-and-makes-inherited-columns-local.md)
- [An export spelled a regclass by main's names](../bugs/an-export-spells-a-regclass-by-mains-names.md)
- [An export spelled a `regconfig` or a row type by main's names](../bugs/an-export-spells-a-regconfig-or-a-row-type-by-mains-names.md)
- [An export spells a regprocedure by main's names](../bugs/an-export-spells-a-regprocedure-by-mains-names.md)
- [An export that uses a user's operator class does not load](../bugs/an-export-that-uses-your-own-operator-class-does-not-load.md)
- [Attach never ended on an object that it may not read](../bugs/attach-never-ends-on-an-object-that-it-may-not-read.md)
- [Attach took a tree that held the node's state or the bucket](../bugs/attach-takes-a-tree-that-holds-the-nodes-state-or-the-bucket.md)
- [An empty reply ended the listing of a bucket](../bugs/attach-takes-an-empty-reply-for-the-end-of-the-bucket.md)
- [After a restore, old credentials opened new branches](../bugs/credentials-from-after-a-backup-open-another-branch.md)
- [Detach deleted the user's own files under .tine/](../bugs/detach-deletes-what-the-user-had-under-dot-tine.md)
- [Detach discarded a fork's other database](../bugs/detach-discards-a-forks-other-database.md)
- [Detach discards reverted work that a fork of main inherited](../bugs/detach-discards-reverted-work-that-a-fork-of-main-inherited.md)
- [Detach discarded reverted work that a sibling held](../bugs/detach-discards-reverted-work-that-a-sibling-holds.md)
- [Detach discards reverted work whose source was reclaimed](../bugs/detach-discards-reverted-work-whose-source-was-reclaimed.md)
- [Detach discarded the snapshot that a rescan kept](../bugs/detach-discards-the-snapshot-that-rescan-kept.md)
- [Detach discarded what 0.4.0 had reverted](../bugs/detach-discards-what-0-4-0-reverted.md)
- [Detach discarded what a merge had left out](../bugs/detach-discards-what-a-merge-left-out.md)
- [Detach discarded what main had reverted](../bugs/detach-discards-what-main-reverted.md)
- [Detach discarded work that a branch had reverted, once its source was reclaimed](../bugs/detach-discards-work-that-a-branch-reverted-once-its-source-is-reclaimed.md)
- [Detach dropped a user's role that was named like Tine's](../bugs/detach-dropped-a-users-role.md)
- [Detach dropped tables that came from a fork's dump](../bugs/detach-dropped-tables-from-a-forks-dump.md)
- [Detach dropped a column that had landed after main renamed its collation](../bugs/detach-drops-a-column-that-landed-after-main-renamed-its-collation.md)
- [Detach dropped a user's schema named like Tine's](../bugs/detach-drops-a-users-schema-named-tine-something.md)
- [Detach lost the contents of a key that ends in a slash](../bugs/detach-lost-the-contents-of-a-key-that-ends-in-a-slash.md)
- [Detach lost the metadata of a folder marker](../bugs/detach-lost-the-metadata-of-a-folder-marker.md)
- [Detach never finished once a fork's dump was in another database](../bugs/detach-never-finishes-beside-a-forks-dump.md)
- [Export distrusted the cluster while `AWS_CA_BUNDLE` was set](../bugs/export-distrusts-the-cluster-while-aws-ca-bundle-is-set.md)
- [An export dropped row security and privileges without a word](../bugs/export-drops-row-security.md)
- [Export left out large objects without a word](../bugs/export-silently-leaves-out-large-objects.md)
- [Export left out options, comments and operator classes without a word](../bugs/export-silently-leaves-out-options-comments-and-operator-classes.md)
- [Export left out parts of the schema without a word](../bugs/export-silently-leaves-out-parts-of-the-schema.md)
- [An export with an unvalidated domain check did not load](../bugs/export-with-an-unvalidated-domain-check-does-not-load.md)
- [Exports at the same time waited for each other](../bugs/exports-at-the-same-time-waited-for-each-other.md)
- [A file whose old name was in the way was at no real path for a moment](../bugs/files-that-swap-names-leave-one-at-no-real-path-for-a-moment.md)
- [libpq's own options in the database's URL stopped attach](../bugs/libpqs-own-options-stopped-attach.md)
- [Main could not be exported while a row host refused a table](../bugs/main-cannot-be-exported-while-a-row-host-refuses-a-table.md)
- [Moving a copy deleted the only real object](../bugs/moving-a-copy-deletes-the-only-real-object.md)
- [A refused attach left its triggers in the database](../bugs/refused-attach-leaves-its-triggers-in-the-database.md)
- [Renaming a merged file deleted the only real file](../bugs/renaming-a-merged-file-deletes-the-only-real-file.md)
- [A repeated detach wiped the next cluster](../bugs/repeated-detach-wipes-the-next-cluster.md)
- [Rescan missed an outside change of tags](../bugs/rescan-misses-an-outside-change-of-tags.md)
- [A restore with a row host drew keys twice](../bugs/restore-with-a-row-host-draws-keys-twice.md)
- [A second cluster on the same stand-ins deletes the first's writes](../bugs/second-cluster-on-the-same-stand-ins-deletes-the-firsts-writes.md)
- [A second cluster on the same stores deleted the first's writes](../bugs/second-cluster-on-the-same-stores-deletes-the-firsts-writes.md)
- [A slow bucket was left with spare markers](../bugs/slow-bucket-is-left-with-spare-markers.md)
- [Write-back filled in a sparse file](../bugs/sparse-file-of-a-merged-fork-fills-the-real-tree.md)
- [Starting over deleted the only copy of a file that was being renamed](../bugs/starting-over-deletes-the-only-copy-of-a-renamed-file.md)
- [The attached tree's root was shown as root's](../bugs/the-trees-root-was-shown-as-roots.md)
- [Write-back did not revert an extended attribute](../bugs/write-back-does-not-revert-an-extended-attribute.md)
- [Write-back dropped a directory's setgid bit](../bugs/write-back-drops-a-directorys-setgid-bit-under-the-systemd-unit.md)
- [Write-back overwrites a tag that is set just then](../bugs/write-back-overwrites-a-tag-that-is-set-just-then.md)
