# A branch reverts only its descendants' work

## The problem

A revert is a write, so it travels. If a fork reverted a merge from main and was then merged, it removed main's work from main. Releases up to 0.6.1 met that by having such a revert
*give the work back*: it stayed received, and left every past. That needed a second kind of record, receipts that take things away, and a way to offer the work again to third branches.
Over thirty cases in `test/bugs` were about this one feature, and each promise check found more.

An independent test (a model's) played seeded histories of up to six branches, and had the promise check's judge read them:

| Histories | Played | Rejected |
|---|---|---|
| With reverts in branches | 1,496 | 24 |
| With none | 1,805 | 0 |
| With the refusal below | 1,519 | 1, [a diff](bugs/a-diff-listed-a-row-that-neither-side-had.md) |

Shrunk, 23 of the 24 needed a revert in a branch. Twelve were the judge's mistakes, and in six nobody could say what the manual demanded. So the feature could neither be specified nor checked.

## Options

| Option | Verdict |
|---|---|
| Mend each history | That was done for three releases, and did not converge. |
| Let such a revert overrule, as in git | One rule, but a fork that undoes a refresh then deletes an engineer's work when it lands, with no conflict. |
| Let only main revert | Simplest. But a prepared branch that takes winners needs to drop a bad one, and that never gave anything back. |
| **Refuse it where the merge brought a branch that does not descend from the target** | Chosen. A reset to a snapshot does what users wanted, and steps over the receipts too. |

The test is of receipts, not of keys, so an empty merge from main is refused too. Judging keys would make the answer depend on what reclaim has pruned.

The coordinator refuses, not the manifest. A log of 0.6.1 may hold such a revert, and [must apply as it did](logs-of-earlier-releases.md). So no format changed.

## What went, and what stayed

All that wrote such a revert went: the choice, key by key, between overruling and giving back, and a ledger's entries that were undone under their own origins.

The guess was that `GivenBack`, `Reopened` and `Owed` could go too. They cannot while 0.6.1's branches live. A branch takes work, is forked, and gives the work back. A third takes that branch, and then
the fork. The third's receipt covers the fork's inherited versions, so without `Reopened` the work would silently not land. `manifest/given_back.go` replays the old reverts.
Spent writers stay named, 32 to a taker, only because commands of format 7 kept them.

A merge that cannot be reverted still keeps its cut until `--keep` ends. That is what lets the refusal say why.

## Tests

`TestABranchRevertsOnlyItsDescendantsWork` has the rule, and `TestRandomTrees` demands the refusal wherever its model sees others' work.
`operating/A-work-that-a-branch-gave-back-under-0-6-1-is-lost-after-an-upgrade` has 0.6.1 give work back in five ways, kills it, and merges on.

Retired, since they stop at their revert:

- In `test/bugs`, 34 cases: 32 of `merges`, `migrations/B-revert-of-a-refresh-leaves-a-fork-with-mains-later-collation` and `operating/B-after-an-upgrade-a-reverted-change-of-key-loses-mains-value`.
- `TestATableThatWasGivenBackIsNotDropped`, `TestTheRevertOfARevertIsAWrite`, `TestUndoingARefreshSparesMainsKeylessRows`, `TestRevertingTheRevertOfARefreshSeesMainAgain`,
  `TestADefinitionThatWasGivenBackAndTakenAgainCanBeChanged`, `TestARefreshRepeatsNoChangeToKeylessRowsThatBothSidesUndid`, and the three of `merge_verdicts_test.go`.

Others now revert a child's merge, or exclude what they used to revert. `TestRefreshAndRevertSurviveTheirCoordinator` kills its coordinator at the same steps, in a refresh and in the revert of a child's merge.

Without its reverts in branches, seed 2 of `TestRandomLedgers` took a new path and failed. A branch had left out a row, and main had taken both that row and its removal. The model had the removal cost
the branch another copy. Tine let the two cancel, which leaves each row that nobody deleted. The model was wrong, and now lets them cancel.
