# A receipt claimed more than its merge brought

A receipt says that the target has seen a branch up to a cut. Exclusions, `--since`, choices and reverts each make that false for some keys, and rows without a key have no identity to make it true of.
Each fix recorded one more exception, and each missing exception lost or revived a write.

Nearly all lay where two of those features met. The lesson is to choose a design whose gaps fail safe: [only a key's own past should permit an overwrite](../ancestry-by-key.md).

- [A change of key that had landed still tied its rows](../bugs/a-change-of-key-that-has-landed-still-ties-its-rows.md)
- [A choice counted another table as left out](../bugs/a-choice-counts-another-table-as-left-out.md)
- [A declined change hid its reclaimed ancestor's](../bugs/a-declined-change-hides-its-reclaimed-ancestors.md)
- [A drop conflicted after its making was excluded](../bugs/a-drop-conflicts-after-its-making-was-excluded.md)
- [A drop did not pass through a branch that left the column out](../bugs/a-drop-does-not-pass-through-a-branch-that-left-the-column-out.md)
- [A drop was missed after both sides had left another's out](../bugs/a-drop-is-missed-after-both-sides-left-anothers-out.md)
- [A drop was missed after both sides settled one name](../bugs/a-drop-is-missed-after-both-sides-settled-one-name.md)
- [A drop was missed if 0.4.0 had reclaimed the branch that made the table](../bugs/a-drop-is-missed-if-0-4-0-reclaimed-the-branch-that-made-it.md)
- [A drop was missed once an attached table's description was reclaimed](../bugs/a-drop-is-missed-once-an-attached-tables-description-is-reclaimed.md)
- [A drop that was left out or reverted with its making passed on](../bugs/a-drop-that-was-left-out-with-its-making-passes-on.md)
- [A dropped column returned if the base had taken a child with `--since`](../bugs/a-dropped-column-returns-if-the-base-took-a-child-with-since.md)
- [A dropped table came back if the merge's base had taken a child with `--since`](../bugs/a-dropped-table-comes-back-if-its-base-took-a-child-with-since.md)
- [A fork cannot combine with main once it has a winner that landed with `--since` (open)](../bugs/a-fork-cannot-combine-with-main-once-it-has-a-winner-that-landed-with-since.md)
- [A fork overwrote main's change that `--since` had left out](../bugs/a-fork-overwrote-mains-change-that-since-left-out.md)
- [A fork that 0.2.0 had merged conflicted over every new table](../bugs/a-fork-that-0-2-0-merged-conflicts-over-every-new-table.md)
- [A fork's conversion brought back a keyless row that main had deleted](../bugs/a-forks-conversion-brings-back-a-keyless-row-that-main-deleted.md)
- [A fork's drop took main's column, which a refresh had left out](../bugs/a-forks-drop-takes-mains-column-that-a-refresh-left-out.md)
- [A fork's rewrite undid main's conversion, which a refresh had left out](../bugs/a-forks-rewrite-undoes-mains-conversion-that-a-refresh-left-out.md)
- [A row without a key came back after two removals of it reached main](../bugs/a-keyless-row-comes-back-after-two-removals-reach-main.md)
- [A row without a key did not pass on after a refresh left its table out](../bugs/a-keyless-row-does-not-pass-on-after-a-refresh-left-its-table-out.md)
- [A later --since merge of a known branch blocked a refresh](../bugs/a-later-since-merge-of-a-known-branch-blocks-a-refresh.md)
- [A plain merge after --since a snapshot declines a third branch's work](../bugs/a-plain-merge-after-since-a-snapshot-declines-a-third-branchs-work.md)
- [A plain merge after --since with --combine lost the ancestor's change](../bugs/a-plain-merge-after-since-with-combine-loses-the-ancestors-change.md)
- [A reclaimed winner's left-out change hid its ancestor's](../bugs/a-reclaimed-winners-left-out-change-hides-its-ancestors.md)
- [A refresh hid that a sibling's row had been left out](../bugs/a-refresh-hides-that-a-siblings-row-was-left-out.md)
- [A refresh removed rows of a keyless table that the fork had rewritten and landed](../bugs/a-refresh-removed-rows-of-a-keyless-table-that-the-fork-rewrote-and-landed.md)
- [A refresh removed a row without a key that main's trigger had kept out](../bugs/a-refresh-removes-a-keyless-row-that-mains-trigger-kept-out.md)
- [A refresh that copies a table made merged rows the fork's own](../bugs/a-refresh-that-copies-a-table-makes-merged-rows-the-forks-own.md)
- [A reloaded table that passed through a sibling conflicted falsely](../bugs/a-reloaded-table-passed-through-a-sibling-conflicts-falsely.md)
- [A revert conflicts if its merge made and filled a partition without a key](../bugs/a-revert-conflicts-if-its-merge-made-and-filled-a-partition-without-a-key.md)
- [A reverted refresh, passed through a sibling, deleted main's row without a key](../bugs/a-reverted-refresh-passed-through-a-sibling-deletes-mains-keyless-row.md)
- [A rewritten table conflicted in the merge that landed what `--since` had passed over](../bugs/a-rewritten-table-conflicts-in-the-merge-that-lands-what-since-passed-over.md)
- [A second branch's drop was missed after the first's was left out](../bugs/a-second-branchs-drop-is-missed-after-the-first-was-left-out.md)
- [A second merge with --since and --combine joined nothing](../bugs/a-second-merge-with-since-and-combine-joins-nothing.md)
- [A second refresh conflicted over a keyless table whose column main had dropped](../bugs/a-second-refresh-conflicted-over-a-keyless-table-whose-column-main-had-dropped.md)
- [A second revert of a refresh undid main's edit](../bugs/a-second-revert-of-a-refresh-undoes-mains-edit.md)
- [One `--since` merge blocked other forks' refreshes](../bugs/a-since-merge-blocks-other-forks-refreshes.md)
- [A table that reached main by two routes conflicted with itself](../bugs/a-table-that-reaches-main-by-two-routes-conflicts-with-itself.md)
- [A third branch's gap hid a change to the schema](../bugs/a-third-branchs-gap-hides-a-change-to-the-schema.md)
- [An exclusion took a missing drop for a change](../bugs/an-exclusion-takes-a-missing-drop-for-a-change.md)
- [Branches cannot combine once both took one that merged with `--since` (open)](../bugs/branches-cannot-combine-once-both-took-one-that-merged-with-since.md)
- [Branches in a web were told that they had no exact schema in common](../bugs/branches-in-a-web-have-no-exact-schema-in-common.md)
- [Branches that kept crossing their migrations lost their common schema](../bugs/branches-that-kept-crossing-their-migrations-lost-their-common-schema.md)
- [A choice of theirs lost a moved row whose old key was used again](../bugs/choice-loses-a-moved-row-whose-old-key-was-reused.md)
- [A choice of ours brought back a row that main had deleted](../bugs/choice-over-a-row-that-was-left-out-brings-it-back.md)
- [A choice over a table survived a later commit](../bugs/choice-over-a-table-survives-a-later-commit.md)
- [A join from a base that the target had left out let a merge back undo it](../bugs/combine-after-an-exclusion-lets-a-refresh-undo-what-was-left-out.md)
- [Combining lost a value that both sides had chosen against](../bugs/combine-loses-a-value-that-both-sides-had-chosen-against.md)
- [Combining lost an undoing if its base had taken a child with `--since`](../bugs/combine-loses-an-undoing-if-its-base-took-a-child-with-since.md)
- [Combining refused a file that a third branch's merged parent had written](../bugs/combine-refuses-a-file-that-a-third-branchs-merged-parent-wrote.md)
- [--combine refused a winner's second landing after --since](../bugs/combine-refuses-a-winners-second-landing-after-since.md)
- [A copied table hid main's writes from an older branch](../bugs/copied-table-hides-mains-writes-from-a-sibling.md)
- [A crossed merge undid main's rollback](../bugs/crossed-merge-undoes-mains-schema-rollback.md)
- [A change that was left out landed after a merge back](../bugs/declined-drop-lands-after-a-refresh.md)
- [A diff hid the deletions from a rewritten table](../bugs/diff-hides-deletions-from-a-rewritten-table.md)
- [A diff listed a parent's rows with no key as the fork's](../bugs/diff-lists-a-parents-keyless-rows-as-the-forks.md)
- [Excluding a rebuilt table dropped it from main](../bugs/excluding-a-rebuilt-table-drops-it-from-main.md)
- [Excluding one end of an attach or detach lost the rows](../bugs/excluding-one-end-of-an-attach-or-detach-loses-the-rows.md)
- [Following main doubles a keyless row whose removal both reverted](../bugs/following-main-doubles-a-keyless-row-whose-removal-both-reverted.md)
- [Forks cannot combine once a branch that both took has left something out](../bugs/forks-cannot-combine-once-a-branch-that-both-took-has-left-something-out.md)
- [Forks that had both taken main could not combine](../bugs/forks-that-have-both-taken-main-cannot-combine.md)
- [Either choice kept both sides' versions of a row with no key](../bugs/keyless-choice-keeps-both-sides-rows.md)
- [A choice of ours left a ledger at minus one](../bugs/keyless-choice-makes-a-later-insert-vanish.md)
- [A choice of theirs landed half of an update](../bugs/keyless-choice-of-theirs-deletes-the-row.md)
- [Removals from a table with no key missed their rows once main added a column](../bugs/keyless-delete-cannot-land-after-main-adds-a-column.md)
- [A keyless delete missed its row where the fork's cut did not show it](../bugs/keyless-delete-cannot-land-in-a-trial-on-a-row-host.md)
- [A row with no key was reported gone, though the target had not changed it](../bugs/keyless-row-is-reported-gone-though-the-target-has-not-changed-it.md)
- [A later rewrite landed deletions that had been left out](../bugs/later-rewrite-lands-deletions-that-were-left-out.md)
- [Main's drop was missed if the common schema was not exact](../bugs/mains-drop-was-missed-if-the-common-schema-was-not-exact.md)
- [A merge after leaving out .git broke the repository](../bugs/merge-after-leaving-out-dot-git-breaks-the-repository.md)
- [The merge of a rewritten table failed after a rename had been left out](../bugs/merge-of-a-rewritten-table-fails-after-a-rename-was-left-out.md)
- [Ours in the revert of a refresh undid main's edit](../bugs/ours-in-the-revert-of-a-refresh-undoes-mains-edit.md)
- [Taking ours twice brought back a row without a key](../bugs/ours-taken-twice-brings-back-a-keyless-row.md)
- [Reclaim voids a choice at a row that a fork inherited (open)](../bugs/reclaim-voids-a-choice-at-a-row-that-a-fork-inherited.md)
- [Redoing a merge forgot what its source had reverted](../bugs/redoing-a-merge-forgets-what-its-source-had-reverted.md)
- [Redoing a refresh doubled main's keyless row](../bugs/redoing-a-refresh-doubles-mains-keyless-row.md)
- [A refresh after a join with --since overwrote the ancestor's edit](../bugs/refresh-after-a-join-with-since-overwrites-the-ancestor.md)
- [A refresh brought rows with no key without a new column's default](../bugs/refresh-brings-keyless-rows-without-a-new-columns-default.md)
- [A refresh conflicts over a converted table without a key that main left out](../bugs/refresh-conflicts-over-a-converted-keyless-table-that-main-left-out.md)
- [A refresh conflicted over a fork's own keyless row once it had converted a column](../bugs/refresh-conflicts-over-a-forks-own-keyless-row-once-it-converts-a-column.md)
- [A refresh conflicts over a row without a key that a child added and removed](../bugs/refresh-conflicts-over-a-keyless-row-that-a-child-added-and-removed.md)
- [A refresh conflicted over rows that the fork had, in a table without a key that it dropped](../bugs/refresh-conflicts-over-keyless-rows-that-the-fork-had-and-dropped.md)
- [A refresh dropped the table that a merge had left out](../bugs/refresh-drops-the-table-that-a-merge-left-out.md)
- [A choice that kept the fork's table led to main's being dropped](../bugs/refresh-that-keeps-the-forks-table-then-drops-mains.md)
- [A table left out of a refresh was dropped from main](../bugs/refresh-with-a-table-left-out-drops-it-from-main.md)
- [A refresh with an exclusion let the fork overwrite main](../bugs/refresh-with-an-exclusion-lets-the-fork-overwrite-main.md)
- [A refreshed fork conflicted over a table that it never touched](../bugs/refreshed-fork-conflicts-over-a-table-that-it-never-touched.md)
- [A revert brings back a file that a later merge removed too](../bugs/revert-brings-back-a-file-that-a-later-merge-removed-too.md)
- [A revert conflicted over a row without a key whose merge had dropped a column](../bugs/revert-conflicts-over-a-keyless-row-whose-merge-dropped-a-column.md)
- [The revert of a child's merge conflicts if that carried a reclaimed fork's work](../bugs/revert-of-a-childs-merge-conflicts-if-it-carried-a-reclaimed-forks-work.md)
- [The revert of a child's merge conflicts if that carried other work](../bugs/revert-of-a-childs-merge-conflicts-if-it-carried-other-work.md)
- [A revert's refill forgot main's deletions](../bugs/revert-of-a-widened-column-forgets-mains-deletions.md)
- [A revert removed a file that a later merge had added too](../bugs/revert-removes-a-file-that-a-later-merge-added-too.md)
- [A reverted refresh overwrote a sibling's row after reclaim](../bugs/reverted-refresh-overwrites-a-siblings-row-after-reclaim.md)
- [Reverting a child's merge removed main's work that the child had moved](../bugs/reverting-a-childs-merge-removes-mains-work-that-the-child-had-moved.md)
- [Reverting a combined refresh that had landed undid main's edit](../bugs/reverting-a-combined-refresh-that-has-landed-undoes-mains-edit.md)
- [Reverting a reclaimed child's merge undid its rows on main, but not its schema](../bugs/reverting-a-reclaimed-childs-merge-undoes-its-rows-on-main-but-not-its-schema.md)
- [Reverting a reclaimed sibling's merge undid it on main](../bugs/reverting-a-reclaimed-siblings-merge-undoes-it-on-main.md)
- [A schema change that came by two routes came back](../bugs/schema-that-came-by-two-routes-comes-back.md)
- [`--since` a branch that had landed kept a merge from combining](../bugs/since-a-branch-that-has-landed-keeps-a-merge-from-combining.md)
- [--since a snapshot declined what its branch had taken from a third](../bugs/since-a-snapshot-declines-what-its-branch-took-from-a-third.md)
- [`--since` and `--combine` landed a change that main had excluded](../bugs/since-and-combine-land-a-change-that-main-has-excluded.md)
- [--since conflicted over a refresh that brought nothing](../bugs/since-conflicts-over-a-refresh-that-brought-nothing.md)
- [`--since` conflicts over a refresh that brought only main (open)](../bugs/since-conflicts-over-a-refresh-that-brought-only-main.md)
- [`--since` conflicts over a third branch that took only what the target has (open)](../bugs/since-conflicts-over-a-third-branch-that-took-only-what-the-target-has.md)
- [--since declined what the ancestor took from a third branch](../bugs/since-declines-what-the-ancestor-took-from-a-third-branch.md)
- [--since landed a change that had been excluded](../bugs/since-lands-a-change-that-was-excluded.md)
- [--since landed a constraint that the target's rows break](../bugs/since-lands-a-constraint-that-the-targets-rows-break.md)
- [--since landed a row without a key twice, if main had it](../bugs/since-lands-a-keyless-row-twice-if-main-has-it.md)
- [--since landed a left-out change once a sibling had passed over it](../bugs/since-lands-a-left-out-change-once-a-sibling-has-passed-over-it.md)
- [--since landed an ancestor's setval](../bugs/since-lands-an-ancestors-setval.md)
- [--since landed the TRUNCATE that it left out](../bugs/since-lands-the-truncate-that-it-leaves-out.md)
- [--since lost an ancestor's work that a third branch had copied](../bugs/since-loses-an-ancestors-work-that-a-third-branch-has-copied.md)
- [--since lost the removal of a file that the ancestor made](../bugs/since-loses-the-removal-of-a-file-that-the-ancestor-made.md)
- [--since offered main its own schema changes again](../bugs/since-offers-main-its-own-schema-changes-again.md)
- [--since skipped passed-over work that the source had taken](../bugs/since-skips-passed-over-work-that-the-source-has-taken.md)
- [After --since, a second merge lost the ancestor's edits](../bugs/since-then-a-second-merge-loses-the-ancestors-edits.md)
- [After --since, a second merge lost the ancestor's schema](../bugs/since-then-a-second-merge-loses-the-ancestors-schema.md)
- [`--since` with `--combine` lands a row that the manual called a conflict](../bugs/since-with-combine-lands-a-row-that-the-manual-calls-a-conflict.md)
- [Theirs for one of two swapped keys loses a row](../bugs/theirs-for-one-of-two-swapped-keys-loses-a-row.md)
- [Theirs for one row made others conflicts after a plain update](../bugs/theirs-for-one-row-conflicts-over-others-after-a-plain-update.md)
- [Undoing a refresh and then merging deleted main's rows without a key](../bugs/undoing-a-refresh-deletes-mains-keyless-rows.md)
- [Undoing a refresh and then merging deleted main's work](../bugs/undoing-a-refresh-then-merging-deletes-mains-work.md)
- [Undoing a refresh and then merging undid main's rows in a table without a key](../bugs/undoing-a-refresh-then-merging-undoes-mains-keyless-rows.md)
- [What an earlier release left out counted as seen](../bugs/what-an-earlier-release-left-out-counts-as-seen.md)
- [What was left out did not fit with what landed](../bugs/what-is-left-out-does-not-fit-with-what-lands.md)
- [What --since passed over could not land later](../bugs/what-since-passed-over-cannot-land-later.md)
