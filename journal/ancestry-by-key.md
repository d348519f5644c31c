# Ancestry by key

**The rule is built and modelled, and no store uses it yet.** Merges still run on receipts and gaps. A [first draft](#the-draft-for-files-and-objects) for files and objects is kept unapplied.
[What remains](#what-remains) lists the stages, file by file.

## Problem

A receipt says that the target has seen all of a branch up to a cut, and that permits an overwrite. `--exclude`, `--since`, choices and reverts each make it false for some keys.
Each fix recorded one more exception, and a missing one loses data. Ancestry made 131 of the 801 bugs up to 0.5.0, and 50 of the worst. A merge's plan grew from 17 fields to 37.

## The rule

Receipts choose what to offer. Only a key's own past permits an overwrite. `internal/branch/ancestry/doc.go` has the argument, and `testdata` there has the scenarios. Read those first.

[merge.md](merge.md) rejected a record for each key for its size. It is now stored only by merges, and names only branches that still matter.

## The model

`TestRandomHistories` keeps every write for ever, and treats each as a change to a sum. It does not restate the rule. It demands that a landing, a skip or a join leaves the sum of both histories as it is,
that there is no conflict unless both sides wrote, that a base is found if one is kept, that a receipt withholds no change, and that a repeated merge does nothing. The rule sees only what a store would have:
stamps in no order, pruned records, and no stamp for main's ancient writes. Its steps are writes, forks, merges in any direction, of snapshots and `--since` any earlier cut, exclusions,
both choices, joins, equal contents, counts without a key, both kinds of revert, resets, rebases, discards and the release of cuts. `rapid` shrinks a failure, mostly to about a dozen steps.

It runs 2,000 histories in the suite. Longer searches of 90 steps each found two of the faults below, and then passed 24,000 histories on the last rule.

`TestRecordsLevelOff` lands 100,000 winners on one key, each by way of a trial, beside a branch that keeps taking main. With 16 winners lingering, the records and the list of writers are no larger in the second half than in the first.

It does not cover schemas, the deletion of a record, or a git repository's join.

## How the rule changed

The first draft was a version vector for each key: for each branch, the last write from which a version descends.

| The draft | Found by | Why not | Now |
|---|---|---|---|
| One position for each branch | Reasoning | A join `--since` has a branch's later writes without its earlier ones. With no record of that, a second such join misses the undoing of the first. A revert in a branch leaves a hole too. | Ranges |
| A position is a stamp | Reasoning | Transaction ids are not in commit order, even for one key. | A stamp, and a time at which it was current |
| A choice is just a write over both pasts | Reasoning | The winner's next edit conflicts with its own row. See [choices-as-writes.md](choices-as-writes.md). | It is a copy, which gives way |
| A choice remembers the writes that it rejected | The model | A choice can itself be picked `--since`, without what it rejected. It then gave way to a side that had half of it. | It gives way only to a side that has nothing between it and what it kept |
| A choice that gives way is skipped | The model | The receipt claims what was rejected, and the past does not. | The target notes it. That comes to rest after one merge back. |
| Pruning puts the landing's stamp in a winner's place | Reasoning | A pick of part of main's stretch would claim landings that it left out. | Each landing is a write from the start, so pruning only deletes |
| A winner is pruned once it is forgotten | Reasoning | If two branches took it, their landings differ, and a join applies its change twice. | Not until at most one taker is left |
| Main's ancient writes are pruned everywhere | The model | A choice against an ancient write then seemed to have rejected nothing, and a join lost a change. | Such a choice no longer gives way |
| If the target has a copy of the version at `--since`, the merge is a plain one | The model | A base that came by the other route was missed. | Both are tried |
| Equal contents are a choice of the target's | Reasoning | A revert of the first merge would take it for no change. | The copy says that it was made again |
| The revert of a merge that changed no value keeps the past | The model | If that merge had itself forgotten something, the copy's past was not within the new one's. | It has both |
| A row without a key has a count for each writer | Reasoning | A pruned writer's count has to go somewhere, and its heir is not known where the record is read. | The count is the value, and is always joined from an exact base. Without one, that row is a conflict. |

## What users will see change

- `--since` gives no receipt. What a snapshot passed over is offered by a later whole merge, and so is what such a merge excluded.
- `--combine` joins a later change on top of an excluded one, as a plain merge lands it today.
- A branch that is alive at the upgrade may meet one false conflict for a key that it took and then edited.

## The draft for files and objects

The commit "Judge files and objects by their own pasts" has most of stages 1 and 2: about 520 lines, for 370 deleted. Find it with `git log --all --grep`, and cherry-pick it.
It is not applied, since rows would still go by gaps, and since no random test has met it.

| Run on it | Result |
|---|---|
| `test/combine` | Passes |
| The merge tests of `test/branching` and `test/files`; the manifest's and the index's; the upgrades from 0.4.0 and 0.5.0 | Passed before the last two fixes below. The upgrade expects one conflict fewer. |
| The 51 cases of `test/bugs/merges` that write files or objects, and need no earlier release | 44 pass as before, and two stay open. Three open ones pass: `D-branches-cannot-combine-once-both-took-one-that-merged-with-since`, `D-forks-cannot-combine-once-a-branch-that-both-took-has-excluded-something` and `D-forks-cannot-combine-once-both-have-chosen-at-another-key`. Two fail, as follows. |
| `TestRandomTrees`, the promise check, faults, and any measurement | Not run. The first two state the old rule for files, and must change. |

`A-combine-loses-a-value-that-both-sides-had-chosen-against` counts three conflicts whose base is in doubt, and gets only the row's. `A-ours-in-the-revert-of-a-refresh-undoes-mains-edit-of-a-file` wants a conflict
at a file that a revert has put back as the base has it. The draft reports none, since that file is then no change. Both look like changes of expectation, but neither case was run past that point.

What it taught:

- **One exact base is not enough.** After a criss-cross no version has all that is shared, and `TestCrissCross` failed. `Merge.CrossedBases` finds two, and each must give the same result. The model does not cover that.
- **A git join must record the files that it leaves alone,** such as `COMMIT_EDITMSG`, or the next plain merge conflicts there. That record must not travel as a choice, so the version keeps its origin.
- **Some questions are about a whole tree,** and still go by receipts: `apart` in `objects.go`, the base of a repository, and `unseenFiles` in `renames.go`.

It still lacks:

- The takers of branches that merged before the upgrade. Without them a branch is pruned too early, and a join can take a wrong base.
- A manifest format for its new records, and a check of the limit on a merge's size: records count against its bytes, and against its keys in the second store.
- The gap for a file that theirs keeps out. The rule makes that needless, but `detach` reads it.
- A way to read the versions that `--choose` stored in `Record.Choices`, once a release has written any. It drops that field.
- The deletion of `builtOnOmitted`, `hiding` and `partlyLanded`. They choose offers for as long as `--since` gives receipts.

## What remains

Stages 1 to 4 each leave two mechanisms, so release none of them alone. `--since` must go on giving receipts until stage 5, since ledgers and schemas rely on them.
After each, `TestRandomTrees`, `TestRandomMerges`, `TestRandomLedgers`, `TestRandomSchemaHistories`, `test/combine`, `test/upgrade` and `test/bugs/merges` must pass.

### 1. The manifest

| File | Change |
|---|---|
| `manifest/writers.go`, new | Keep `ancestry.Writers` in records of its own. Its methods say which have changed. |
| `manifest/discard.go` | `Remove` in `forget`. A fork stores nothing. |
| `manifest/merge.go` | `Merged` at the commit. `withdraw` need not undo that, since a taker too many only puts off pruning. `Forgot` for a revert whose merge brought any branch that does not descend from the target; `isForeign` knows. |
| `manifest/plan.go`, `branch/merge.go` | A plan needs a `Horizon` that holds still: main's oldest kept cut, and which branches are tracked. Asking the live state later is safe only if one answer serves all versions of a decision. It also needs the cuts that may be bases: both lineages, `Since`, and those that either side's receipts hold. |
| The upgrade | A forgotten branch's takers are the holders of its receipts. |

### 2. Files and objects

| File | Change |
|---|---|
| `index/entry.go`, `reader.go`, `shard/version.go`, `shard/sweep.go` | A record must outlive an ordinary write of its key, so it needs a space of its own for each store. Forks inherit it (`inherits`), and cuts pin it (`review`). As a deletion with data, main's is swept once it is ancient. That can cost a false conflict if it named a tracked branch. |
| `index/transaction.go` | Records must not count against a merge's 250,000 keys. Delete `Record.Choices`. |
| `protocol/merge/pasts.go`, new | Build `[]ancestry.Layer` for a key: read its version and record, then read again at the cut under that version's branch, until the record's branch. A position is `{From, From}`. A version with an origin and no record is 0.5.0's: its record has that origin as its one copy. |
| `threeway.go` | `mergeSpace` asks `Verdict` in place of `saw`, `weigh`, `omitted` and `buried`. Equal contents store `Equal`. Every key that lands stores a record, also those that `shape.go`, `renames.go` and `repository.go` add, which are `Joined`. What they take out stores none. |
| `join.go` | Take each key's base from `Merge.Base`, or two after a criss-cross, and delete `Tangled`. A side whose contents are the base's yields without `--combine`, in objects and for absent files too, where a version is `Equal` or the merge leaves something out. A skip for that reason stores `Theirs`. |
| `times.go` | A new time alone is a copy of the target's version. |
| `renames.go`, `repository.go` | They need one base for a whole tree. Keep `plan.Base` for them. |
| Delete | `choice.go`, `foreign.go`, `gaps.go` but for `owedConflicts`, and `builtOnOmitted` and `hiding` in `sides.go`. Keep `originOf`: receipts filter offers by origin. |

### 3. Rows with a key

| File | Change |
|---|---|
| `store/sql/install/side_tables.sql`, an upgrade | Origins become the records of every branch: add a branch and a past, and drop `tine_choices`. A branch's cannot stay on its version, which an ordinary write closes. |
| `store/mirror.go`, `hosts/follow/sql/pull.sql` | Mirrors must copy a branch's records. Hosts already follow main's. |
| `store/sql/templates/prune.sql` | A record must outlive the write that ends it, until the key's next record or until it is ancient. **Main's stamps must be exact.** Today a cut can read an earlier write's id once the cut before it is gone, and two versions would then pass for one. Keep the last write that each kept cut sees, as well as the first that it does not. |
| A position | `Stamp` is the transaction id. `Seen` is the reading snapshot's `xmax` less its number of running transactions, which only rises. A branch's positions all come from its home. Main's must not depend on the server, so use its `tine_order` for both. |
| `land/sql/templates/merge.sql`, `apply.sql` | Most keys have no record on either side. Decide those in SQL, as today: no write of the target's past the shared cut. Fetch the others' layers, decide them in Go, and pass the verdicts back by key, as `chosen.go` does. |
| `land/combine.go`, `combine.sql` | One base for each key. |
| `land/omit.go`, `losses.go` | A drop or rewrite of a table asks whether the target has any row that the source has not seen ("target writes"). Ask the rule for each such key. |
| `land/alter_storage.go`, `sides.go`, `tine.succeed` | A table that is copied or refilled must take its records along. |
| Delete | `land/chosen.go`, `unshared.go`, `foreign.go`, `copies.go`, `chosen.sql`, `gaps.sql`, and "may be older" |

### 4. Tables without a key, and schemas

A row's key is its digest, its value is its number of copies, and its position is that of its branch's last entry. Main then needs records for such tables, which ends the cancellations: delete `land/ledgers.go`, `manifest/ledgers.go`,
and "cancellations", "uncancelled", "unreturned", "undoes a gap" and "settle ledger". **Not designed:** adding or dropping a column changes every digest.

A piece of a schema is a key, by the identity in `branch.Piece`. **Not designed:** a branch stores whole catalogs, so nothing says which generation last wrote a piece, and a rename changes the text of pieces that nobody touched.
Then delete `manifest/common.go`, `pieces.go`, `land/pieces.go`, `common.go` and `ddl/merge_omitted.go`.

### 5. The deletions

`--since` gives no receipt, and only holds its source's cut as the base of the next such merge. Delete `manifest/gap.go`, `owed.go`, `buried.go`, `bases.go` and `revert.go`, `branch/gap.go`, `land/owed.go`, most of `land/omit.go`,
and `errSinceBringsMain` in `protocol/merge/merge.go`. `manifest/left_out.go` tells `detach` what main never got, so it needs one flag in a receipt. `test/branching/rules_test.go` and `test/promises/parts.py` state the gaps' rules, and shrink to this one.
Replace "Choices", "Leaving things out" and "Leaving earlier changes out" in `docs/merging.md` with the rule, and rerun the open cases of `test/bugs/merges` whose names have `since` or `combine`.
