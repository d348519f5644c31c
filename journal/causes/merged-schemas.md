# Schemas merge as text, and a branch has no real constraints

A merge into main ends in real DDL and real rows, which PostgreSQL checks. A merge into a branch has neither, so Tine lists the checks itself, and most entries here say that the list lacked one.
The rest come from comparing definitions as text, where a rename changes pieces that nobody touched, and from properties that no description held.

The cure for the kind is to let PostgreSQL judge the result. See [landing rows](../row-merge.md) and [schema changes in a branch](../branch-ddl.md).

- [A branch took a joined row on which an index of the user's function fails](../bugs/a-branch-takes-a-joined-row-on-which-an-index-of-your-function-fails.md)
- [A branch took a row on which an index of the user's function fails](../bugs/a-branch-takes-a-row-on-which-an-index-of-your-function-fails.md)
- [A column lost its serial sequence with its default](../bugs/a-column-loses-its-serial-sequence-with-its-default.md)
- [A column that a revert brought back never merged](../bugs/a-column-that-a-revert-brought-back-never-merges.md)
- [A composite type's collation was lost](../bugs/a-composite-types-collation-is-lost.md)
- [A domain or composite that arrived missed the branch's change of its enum](../bugs/a-domain-or-composite-that-arrives-misses-the-branchs-change-of-its-enum.md)
- [A drop is missed if main has attached and renamed the fork's table](../bugs/a-drop-is-missed-if-main-attached-and-renamed-the-forks-table.md)
- [A drop was missed if main had detached and renamed the fork's partition](../bugs/a-drop-is-missed-if-main-detached-and-renamed-the-forks-partition.md)
- [A drop was missed if main had renamed the fork's partition and changed its shape](../bugs/a-drop-is-missed-if-main-renamed-the-forks-partition-and-changed-its-shape.md)
- [A drop was missed if the target had attached or detached the table](../bugs/a-drop-is-missed-if-the-target-has-attached-or-detached-the-table.md)
- [A drop on both sides conflicts with a new partition of that name (open)](../bugs/a-drop-on-both-sides-conflicts-with-a-new-partition-of-that-name.md)
- [A dropped table cannot come back once its composite type has grown (open)](../bugs/a-dropped-table-cannot-come-back-once-its-composite-type-has-grown.md)
- [A dropped table could not come back once main had changed the type of one of its columns](../bugs/a-dropped-table-cannot-come-back-once-main-has-changed-its-type.md)
- [A filled column whose domain came to refuse NULL could not land](../bugs/a-filled-column-whose-domain-comes-to-refuse-null-cannot-land.md)
- [A fork's new enum column landed under a label that main had given to another value](../bugs/a-forks-new-enum-column-lands-under-a-label-that-main-gave-to-another-value.md)
- [A merge detached a partition whose bounds main had changed](../bugs/a-merge-detached-a-partition-whose-bounds-main-had-changed.md)
- [A merge into a branch broke an exclusion constraint of unequal values](../bugs/a-merge-into-a-branch-breaks-an-exclusion-constraint-of-unequal-values.md)
- [A merge into a branch landed a new column that broke its domain](../bugs/a-merge-into-a-branch-lands-a-new-column-that-breaks-its-domain.md)
- [A merge into a branch landed a null past a partition's own NOT NULL](../bugs/a-merge-into-a-branch-lands-a-null-past-a-partitions-own-not-null.md)
- [A merge into a branch lands a row on which the branch's index fails](../bugs/a-merge-into-a-branch-lands-a-row-on-which-its-index-fails.md)
- [A merge into main compared `citext` as text](../bugs/a-merge-into-main-compares-citext-as-text.md)
- [A merge into main recomputed a keyless row's stored column](../bugs/a-merge-into-main-recomputes-a-keyless-rows-stored-column.md)
- [A merge into main recomputed a stored column](../bugs/a-merge-into-main-recomputes-a-stored-column.md)
- [A merge takes an index of your function for new after a widening or rename (open)](../bugs/a-merge-takes-an-index-of-your-function-for-new.md)
- [A new table was lost if main had a partition of its name](../bugs/a-new-table-is-lost-if-main-has-a-partition-of-its-name.md)
- [A new view's enum literal lands as main's new label of that name](../bugs/a-new-views-enum-literal-lands-as-mains-new-label-of-that-name.md)
- [A NOT VALID check in the source let rows past a branch's valid one](../bugs/a-not-valid-check-in-the-source-lets-rows-past-a-branchs-valid-one.md)
- [A NOT VALID foreign key's old orphans stopped a refresh and a revert](../bugs/a-not-valid-foreign-keys-old-orphans-stop-a-refresh-and-a-revert.md)
- [A refresh broke the fork's unique index on a materialized view](../bugs/a-refresh-breaks-the-forks-unique-index-on-a-materialized-view.md)
- [A refresh brings a row on which an index's replaced function fails](../bugs/a-refresh-brings-a-row-on-which-an-indexs-replaced-function-fails.md)
- [A refresh brought an index of the user's function that fails on a fork's row](../bugs/a-refresh-brings-an-index-of-your-function-that-fails-on-a-forks-row.md)
- [A refresh cannot bring an index on the whole row](../bugs/a-refresh-cannot-bring-an-index-on-the-whole-row.md)
- [A refresh converted a column past the fork's own check on the domain](../bugs/a-refresh-converts-a-column-past-the-forks-own-domain-check.md)
- [A refresh failed beside a merge that replaced an enum](../bugs/a-refresh-fails-beside-a-merge-that-replaces-an-enum.md)
- [A refresh was refused beside a looser domain or a renamed column](../bugs/a-refresh-is-refused-beside-a-looser-domain-or-a-renamed-column.md)
- [A refresh is refused if a reused column's name is part of a check's text (open)](../bugs/a-refresh-is-refused-if-a-reused-columns-name-is-part-of-a-checks-text.md)
- [A refresh lands a check on the base of a new column's domain](../bugs/a-refresh-lands-a-check-on-the-base-of-a-new-columns-domain.md)
- [A refresh lets nulls into a partition's own primary key](../bugs/a-refresh-lets-nulls-into-a-partitions-own-primary-key.md)
- [A refresh let nulls into the fork's own primary key](../bugs/a-refresh-lets-nulls-into-the-forks-own-primary-key.md)
- [A refresh missed a key's new spelling, and the next merge undid it](../bugs/a-refresh-misses-a-keys-new-spelling.md)
- [A refresh that brought a table failed when main had replaced its enum](../bugs/a-refresh-that-brings-a-table-fails-when-main-replaces-its-enum.md)
- [A refresh that rewrote a parent broke the fork's own foreign key](../bugs/a-refresh-that-rewrites-a-parent-breaks-the-forks-own-foreign-key.md)
- [A fork followed moves of types and collations that were not its own](../bugs/a-refreshed-fork-follows-mains-earlier-moves-of-types.md)
- [A renamed trigger let a fork's earlier rows past main's](../bugs/a-renamed-trigger-lets-earlier-rows-past-mains.md)
- [A revert left a partition that main had renamed](../bugs/a-revert-left-a-partition-that-main-had-renamed.md)
- [A revert, or a table that landed whole, recomputed a stored column](../bugs/a-revert-or-a-whole-table-recomputes-a-stored-column.md)
- [A stored column that reads `tableoid` stops a merge (open)](../bugs/a-stored-column-that-reads-tableoid-stops-a-merge.md)
- [A change to a view's columns could not land or be reverted](../bugs/change-to-a-views-columns-cannot-land-or-be-reverted.md)
- [A conflicting merge with a migration failed as a dry run](../bugs/conflicting-merge-with-a-migration-fails-as-a-dry-run.md)
- [An enum replaced under its own name could not land](../bugs/enum-replaced-under-its-own-name-cannot-land.md)
- [The first write after a refresh met a domain's old check](../bugs/first-write-after-a-refresh-meets-a-domains-old-check.md)
- [A fork could not take main's rename of a table that it had made](../bugs/fork-cannot-take-mains-rename-of-a-table-that-it-made.md)
- [A fork of a large schema could never take main's migration](../bugs/fork-of-a-large-schema-can-never-take-mains-migration.md)
- [A fork that had altered a domain could not write after a refresh](../bugs/fork-that-altered-a-domain-cannot-write-after-a-refresh.md)
- [A fork that gave an enum's name to a new one could not write](../bugs/fork-that-gives-an-enums-name-to-a-new-one-cannot-write.md)
- [A fork that renames an enum and adds a column of it cannot land](../bugs/fork-that-renames-an-enum-and-adds-a-column-of-it-cannot-land.md)
- [A fork that took an index cannot take a rewrite](../bugs/fork-that-took-an-index-cannot-take-a-rewrite.md)
- [A fork whose table had a collation that main replaced could not take main](../bugs/fork-whose-table-has-a-collation-that-main-replaced-cannot-take-main.md)
- [A fork's new column took a collation that main made later](../bugs/forks-new-column-takes-a-collation-that-main-made-later.md)
- [A function of a temporary table's rows blocks the merge](../bugs/function-of-a-temporary-tables-rows-blocks-the-merge.md)
- [A generated column beside a whole-row trigger stopped all schema changes](../bugs/generated-column-beside-a-whole-row-trigger-stops-all-schema-changes.md)
- [Generated keys failed in a copied table once main altered the sequence](../bugs/insert-fails-after-a-refresh-once-main-widened-an-identity.md)
- [A one-row insert took a default that had been dropped](../bugs/insert-takes-a-default-that-was-dropped.md)
- [Main's generated column beside a whole-row trigger stopped a fork's DDL](../bugs/mains-generated-column-beside-a-whole-row-trigger-stops-a-forks-ddl.md)
- [A merge beside an engineer's DDL cannot be reverted](../bugs/merge-beside-an-engineers-ddl-cannot-be-reverted.md)
- [A merge between branches compared `citext` as text](../bugs/merge-between-branches-compares-citext-as-text.md)
- [A merge between branches emptied a new column of a relabelled enum](../bugs/merge-between-branches-empties-a-new-column-of-a-relabelled-enum.md)
- [A merge brought back a row that main had truncated](../bugs/merge-brings-back-a-row-that-mains-migration-truncated.md)
- [A merge dropped a default that main had set since](../bugs/merge-drops-a-default-that-main-has-set-since.md)
- [A merge dropped a row security policy](../bugs/merge-drops-a-row-security-policy.md)
- [A merge dropped the own index of a partition with new bounds](../bugs/merge-drops-the-own-index-of-a-partition-with-new-bounds.md)
- [A merge emptied a column that had been generated](../bugs/merge-empties-a-column-that-was-generated.md)
- [A merge emptied a materialized view](../bugs/merge-empties-a-materialized-view-that-the-fork-never-touched.md)
- [A merge fills a column added with DEFAULT NULL from its domain](../bugs/merge-fills-a-column-added-with-default-null-from-its-domain.md)
- [A merge let everyone call a replaced function](../bugs/merge-lets-everyone-call-a-replaced-function.md)
- [A merge emptied a child that main had added](../bugs/merge-of-a-rewritten-table-empties-a-child-that-main-added.md)
- [A merge of swapped index names forgot CLUSTER ON](../bugs/merge-of-swapped-index-names-forgets-cluster-on.md)
- [A merge could remove what its diff did not list](../bugs/merge-removes-what-its-diff-does-not-list.md)
- [A merge renamed the indexes of an attached table](../bugs/merge-renames-the-indexes-of-an-attached-table.md)
- [A merge repeated a grant that main had revoked](../bugs/merge-repeats-a-grant-that-main-has-revoked.md)
- [A merge rounded a fork's values to a domain that had taken the name](../bugs/merge-rounds-a-forks-values-to-a-domain-that-took-the-name.md)
- [A merge set back a sequence that moved to another column](../bugs/merge-sets-back-a-sequence-that-moved-to-another-column.md)
- [A name that touched a dollar quote was not seen](../bugs/merge-skips-a-constraint-trigger-that-reads-through-a-one-line-function.md)
- [A merge stripped the grants of a replaced view](../bugs/merge-strips-the-grants-of-a-replaced-view.md)
- [A merge took a table out of its publication](../bugs/merge-takes-a-table-out-of-its-publication.md)
- [A merge that added an enum label could never be reverted](../bugs/merge-that-added-an-enum-label-can-never-be-reverted.md)
- [A new expression over a new column could not land](../bugs/new-expression-over-a-new-column-cannot-land.md)
- [Ours emptied a partition whose bounds main had changed](../bugs/ours-emptied-a-partition-whose-bounds-main-had-changed.md)
- [A refresh after a partition key's rename broke the fork's catalogs](../bugs/refresh-after-a-partition-key-is-renamed-breaks-the-forks-catalogs.md)
- [A refresh after SET SCHEMA broke the fork](../bugs/refresh-after-main-moves-a-table-to-another-schema-breaks-the-fork.md)
- [A refresh and a revert skipped a materialized view's rows](../bugs/refresh-and-revert-skip-a-materialized-views-rows.md)
- [A refresh did not show main's SET UNLOGGED](../bugs/refresh-does-not-show-that-a-table-is-unlogged.md)
- [A refresh emptied the enum column of a fork that had added a label](../bugs/refresh-empties-the-enum-column-of-a-fork-that-added-a-label.md)
- [A refresh failed once main had added a primary key](../bugs/refresh-fails-after-main-adds-a-primary-key.md)
- [A refresh failed once main had renamed an enum's label](../bugs/refresh-fails-after-main-renames-an-enum-label.md)
- [A refresh kept a domain's old default](../bugs/refresh-keeps-a-domains-old-default.md)
- [A refresh kept a generated column's old values](../bugs/refresh-keeps-a-generated-columns-old-values.md)
- [A refresh left a column with an enum that main had replaced](../bugs/refresh-leaves-a-column-with-an-enum-that-main-replaced.md)
- [A refresh left a table's collations, children, rules and policies as they were](../bugs/refresh-leaves-a-tables-collation-children-and-policies.md)
- [A refresh took a fork's rows past main's new trigger](../bugs/refresh-lets-rows-past-a-new-trigger.md)
- [A revert brought a column back in last place](../bugs/revert-brings-a-column-back-in-last-place.md)
- [A revert in a branch made a column generated over a later value](../bugs/revert-in-a-branch-makes-a-column-generated-over-a-later-value.md)
- [A revert left a domain's new default](../bugs/revert-leaves-a-domains-new-default.md)
- [A revert left a merge's grants](../bugs/revert-leaves-a-merges-grants.md)
- [A revert of a drop lost privileges and row security](../bugs/revert-of-a-drop-loses-privileges-and-row-security.md)
- [The revert of a dropped expression failed](../bugs/revert-of-a-dropped-expression-fails.md)
- [The revert of a refresh left a fork with main's later collation](../bugs/revert-of-a-refresh-leaves-a-fork-with-mains-later-collation.md)
- [A rewrite is refused for a NOT NULL that is not valid](../bugs/rewrite-is-refused-for-an-unproven-not-null.md)
- [A parent that landed whole left orphans in a branch](../bugs/rewritten-parent-leaves-orphans-in-a-branch.md)
- [A rewritten table with a `NOT VALID` constraint could not land](../bugs/rewritten-table-with-a-not-valid-constraint-cannot-land.md)
- [A row landed in a branch that had no partition for it](../bugs/row-lands-in-a-branch-that-has-no-partition-for-it.md)
- [Schema merges of unrelated tables deadlock](../bugs/schema-merges-of-unrelated-tables-deadlock.md)
- [A trigger that a sibling brought let a fork's earlier rows past main's](../bugs/siblings-trigger-lets-earlier-rows-past-mains.md)
- [A table of 900 columns could never be merged](../bugs/table-of-900-columns-can-never-be-merged.md)
- [A table that a branch's revert restored landed empty](../bugs/table-restored-by-a-branchs-revert-lands-empty.md)
- [A table with a `regclass` default could not be copied into a fork](../bugs/table-with-a-regclass-default-cannot-be-copied-into-a-fork.md)
- [The advised choice in a refresh made a fork's table unreadable](../bugs/the-advised-choice-in-a-refresh-makes-a-forks-table-unreadable.md)
- [Theirs kept a partition but deleted its rows](../bugs/theirs-kept-a-partition-but-deleted-its-rows.md)
