# Ancestry by key

Every merge goes by one rule: only a key's own past permits an overwrite. Gaps, and choices as writes, are gone.
[What remains](#what-remains) says where the code still falls short of that.

## Problem

A receipt said that the target had seen all of a branch up to a cut, and that permitted an overwrite. `--exclude`, `--since`, choices and reverts each made it false for some keys.
Each fix recorded one more exception, and a missing one lost data. Ancestry made 131 of the 801 bugs up to 0.5.0, and 50 of the worst. A merge's plan grew from 17 fields to 37.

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
| Both routes always give a base | The model, after 25,000 histories | Not if the source has given back a choice that `--since` holds. The join claimed what that had rejected, and did not land it. | Then only the target's own route counts |
| Equal contents are a choice of the target's | Reasoning | A revert of the first merge would take it for no change. | The copy says that it was made again |
| The revert of a merge that changed no value keeps the past | The model | If that merge had itself forgotten something, the copy's past was not within the new one's. | It has both |
| A revert has no conflict if the key's version is in the past that the merge left | The model | After a revert that forgets, a choice can bring back an earlier version, which that past has. The revert overwrote it. | Each must be in the other's past |
| A choice stops giving way once the writer of what it kept is gone | The random trees | That is needed only if it rejected a write of main's. | Any other goes on, until that writer is pruned |
| A row without a key has a count for each writer | Reasoning | A pruned writer's count has to go somewhere, and its heir is not known where the record is read. | The count is the value, and is always joined from an exact base. Without one, that row is a conflict. |

## Where the pasts are

A write and a fork store nothing new. A version's past is the record that the last merge of its key left, and the ordinary writes since.

| Key | Its record | A write's position | Judged in |
|---|---|---|---|
| A file or object | A space of its own in the same shard. It counts against no limit of a merge's. | Its timestamp | `protocol/merge/pasts.go` |
| A row with a key, in a branch | A version marked as deleted, under the branch's id plus `lineage.Records` | Its transaction id, and a clock read from the snapshot | `rows/land/pasts.go` |
| The same, on main | Its origin | The order of main's history | The same |
| A definition, or all of a table's rows: a `branch.Part` | The manifest's receipts | A cut | `manifest/pasts.go`, `rows/land/agreed.go` |

For a branch's rows, the plan was to give main's origins a column for the branch. Mirrors, row hosts, reclaim and a table's copies would each have had to learn of them. Among the versions, most of that comes free.
A record on the version itself was cheaper still, but an ordinary write would have had to copy it.

Main's history used to keep only the first write that each cut misses. It now keeps the last that each cut sees as well, or two versions would pass for one.

## Rows without a key, and schemas

Neither has a write that can be named. A branch stores whole catalogs, and nothing says which row an entry of a ledger replaced.

| Option | Why not |
|---|---|
| A row's key is its digest, and its value is a count | A new column changes every digest. A count is always joined, and its base is often reclaimed. |
| A definition's past has the generations that really changed it | Main keeps no trace of a dropped object, and a rename changes the text of objects that nobody touched. |
| **The key is larger, and every cut counts as a write of it** | Chosen. |

Nearly all parts then share one past, which is what a receipt held before. A part that a merge leaves out keeps the past that it had, as a row does, and so gets one of its own until the two agree again.
Entries add up, so a table without a key lands just those that the source's past has and the target's lacks. A definition is joined from a base that has what the two pasts share.
If no kept instant has that, and the candidates differ, it is a conflict.

## What users see change

- `--since` gives no receipt. What it passed over is offered by a later whole merge. It is never refused for what the source has taken from main.
- `--combine` finds a base for each key, so an exclusion or a choice at one key no longer stops a join at another.
- A definition that the source changes again lands with its excluded change, as a row always did.
- Rows without a key that were excluded or reverted make no later merge conflict.
- A branch that is alive at the upgrade may meet one false conflict for a key that it took and then edited.

## Wrong guesses in the stores

| The guess | Now |
|---|---|
| One exact base is enough | `TestCrissCross` failed. `Merge.CrossedBases` finds two, and each must give the same result. |
| A version that has all that both sides share is a base | Not if both have since chosen against it, as `A-combine-loses-a-value-that-both-sides-had-chosen-against` showed. The model's sums hid that. A record lists what it `Rejected`. |
| Equal contents are always worth a record | Not under `--since`, where the record hid a later undoing. |
| A git join need not record the files that it leaves alone | The next plain merge conflicted at `COMMIT_EDITMSG`. They get a record, and keep their origin. |
| An origin from 0.5.0 can stand for a record | It has no position, and lacks what the source had built on. See `Key.Vouch`. |
| Most rows can be judged in SQL | That would state the rule twice, and each still needs its record. All are judged in Go, from a query that reads less if every row simply lands. |

`TestRandomTrees` and the row store's `TestModel` hold real stores to full histories. The first tolerates a conflict where reclaim may have taken a base, or made a choice forget what it kept, and fails if those are a fifth of all.

## What the random trees disputed

`TestRandomTrees` failed now and then, always by demanding a conflict that Tine did not report. Seed 11 was traced in the shard's records.
Main had chosen a branch's version of an object, and that branch had been reclaimed, so the choice had no `Copies` left. It reached a branch that held the same value, and landed as a plain copy.
The model, which never forgets, noted a new choice there. A receipt later withheld the copy, rightly, and the model expected its choice to arrive and stop a revert. Nothing was overwritten.

The model's fault was to guess. A reply and a read do not say which of two versions with one value a merge has stored, and it took the first.

| Option | Result |
|---|---|
| Mark a guess as blurred, and let a side win that has all the other's edits | It was widened three times, still failed, and no longer said exactly what may be overwritten. |
| Wait for reclaim before each merge | Not tried. It would test one timing only, and main's oldest cut moves by itself. |
| Name each value's first write in its record, for good | Not built. Main's ancient rows have no stamp to name. |
| **Keep every guess open, and search for one reading of a place's whole history** | Chosen. The only doubt is whether a choice still knows what it kept. One that does not is an ordinary write, which is harder to overwrite. |

The rule changed too. `Noted` made a new choice even where the source had the target's version, though `Land` would have stored a copy once reclaim had been. Both now store the same record.
What still depends on reclaim is whether a choice gives way or is a conflict, and whether a base is still kept.

## Three histories of reverts

The promise check had left these undecided under the old mechanism. `test/branching/reverted_test.go` has each, cut down to the steps that touch the key.

| History | By the rule |
|---|---|
| A branch takes a cousin's table and reverts that. The cousin drops it by a revert, and restores it by another. The branch merges back. | The table stays, with no conflict. The branch gave it back, and so has no removal to offer. |
| The target keeps its version by a choice, and reverts that merge. The source has seen that version, and chosen the one that was rejected. | A conflict. The two have chosen differently, and the revert had nothing to put back. The old mechanism overwrote. |
| The target reverts an addition, and then that revert. The source has meanwhile chosen the absence. | A conflict for a row or object, since the second revert is a write that the source has not seen. A file or directory that is as its base gives way. |

## A second reader

Someone who had not read the code wrote a model from the manual, and ran random histories through psycopg, boto3 and the Python client. It kept every reading that the manual allows for each key, and reported a step that fitted none.
About 250 histories made 6,500 merges and 1,600 reverts, with resets, rebases, reclaim, row hosts and moves between them. Another 70 began on 0.5.0 and were upgraded halfway. No keyed row, file or object was overwritten unseen.
Histories that share a main write each other's keys, by reverts and choices, so a report counted only if it was reproduced alone. That cost more time than it saved.

| Found | Cause | Now |
|---|---|---|
| A row without a key landed twice, by plain merges alone. A branch takes another's row and lands. Its fork takes main, and merges into it. 0.5.0 was right. | What main took was worked out only for the branches involved in the merge. Those leave out one whose receipt both sides inherit, so its rows were not cancelled. | Fixed: `TestKeylessRowsThatBothSidesInheritComeBackOnce` |
| After a branch gave back main's change to a view and took a later one, each of its own changes to that view was a conflict. | The view had an exact base, but kept the doubts of the other definitions' base. | Fixed: `TestADefinitionThatWasGivenBackAndTakenAgainCanBeChanged` |
| Two branches hold one choice, and each takes a later edit. One's next edit conflicts with the other. 0.5.0 landed it. | `Landed` stands by a choice by making a new one, which the other side lacks. A record could not say that it only repeats one. | [Fixed](#a-choice-that-is-only-repeated): `merges/D-an-edit-conflicts-once-both-sides-took-a-later-version-over-one-choice` |
| A row that was given back conflicts with main's next change, as in 0.5.0. An exclusion is not remembered under `--since`. | The rule | The manual says so |

The same reader checked the tests whose expectations changed.

| Test | Verdict |
|---|---|
| The cases and SQL tests of `--since`, of rows without a key, and of `--combine` | Rightly outdated. Each demands the exact values that land. |
| `TestRandomTrees` | As strict about overwrites: one reading must fit every step. It is looser about conflicts, since any choice may have forgotten what it kept, reclaimed or not. Only its limit of a fifth, and `TestAChoiceIsNoChange`, bound that. It restates the rule, so it demands the false conflict above. It no longer has rows without a key, or seeds side by side. |
| `TestRandomLedgers`, `TestRandomSchemaHistories` | Rightly outdated. The first's six seeds did not reach the doubled row. |
| The promise check's judge | As strict about values. Like the random trees, it always allows a conflict where a choice should give way. |
| `since_brings_main`, `since_is_refused_for_nothing` | Rightly removed, with the refusal. |
| `discarded_branch_is_a_base`, `choice_gives_way_with_two_bases` | Rightly removed: each planted what is now the right value. Two that plant a wrong one there have taken their places. |

## A choice that is only repeated

When an edit lands over a choice that gave way, the target chooses again, or a branch that preferred the loser would overwrite it. Two branches that did so by themselves each had what the other had rejected, and lacked the other's choice.

| Option | Result |
|---|---|
| Store a plain landing | It would give way to a side that had chosen the loser. |
| Let `In` pass a side that has the first choice | That changes which versions are bases and when a revert conflicts, too. |
| **The copy names the past that it `Repeats`, which is read only where the verdict would be a conflict** | Chosen. A side that has the first choice and the edit has everything from which the repeat was made. |

Pruning any branch in that past drops all of it, since the rest might pass for the loser's. The conflict then comes back, so the random trees allow both outcomes.

## Cost

Three alternating runs on one node of a busy machine, with `fsync` off. Each cell is the median and the range, in seconds.

| Merge | | PostgreSQL's CPU | The node's | Elapsed |
|---|---|---|---|---|
| 30 forks, each of 300 rows in five tables and an object, twice a run | Before | 1.0 (0.7 to 1.1) | 0.5 (0.3 to 0.6) | 2.0 (1.3 to 2.2) |
| | Now | 1.0 (0.8 to 1.2) | 0.6 (0.4 to 0.8) | 2.0 (1.6 to 2.3) |
| 100,000 rows into main | Before | 3.3 (2.4 to 4.1) | 0.2 | 3.0 (2.3 to 3.8) |
| | Now | 3.9 (3.8 to 4.2) | 1.1 (0.9 to 1.3) | 4.1 (3.9 to 4.4) |
| The same, from main into a fork | Before | 6.3 (4.6 to 6.9) | 0.3 (0.2 to 0.4) | 5.6 (3.9 to 6.0) |
| | Now | 10.0 (9.5 to 11.1) | 3.5 (2.7 to 3.9) | 10.0 (9.5 to 11.1) |

The small merges differ by less than the noise. By `pg_stat_statements`, reading the pasts takes 4 ms of each.
The first version took 1.5, 6.9 and 14.5 seconds of PostgreSQL's CPU, in one run. It read main's part of each past once for each side, as JSON, and spelled every key as users see it.

### Winning it back

A fork updates all 100,000 rows of a table. It merges into a fresh fork, as a trial or a rebase does, and then into main, which then refreshes an older fork.
Three runs of each build in mixed order, at a load of 150 to 400 on 32 cores. Each cell is the seconds of CPU of PostgreSQL, with their range, plus the node's median. Each row adds to the one above.

| Build | Into main | Into a fork | Refresh |
|---|---|---|---|
| Receipts and gaps | 4.1 (3.1 to 4.6) + 0.2 | 1.9 (1.7 to 2.2) + 0.2 | 6.0 (4.6 to 6.7) + 0.3 |
| A record sent for each row | 5.4 (4.0 to 5.4) + 1.0 | 3.1 (2.6 to 3.4) + 1.0 | 11.1 (9.3 to 11.4) + 2.9 |
| One for each run of rows with the same past | 3.6 (3.1 to 3.8) + 0.4 | 2.5 (2.4 to 2.5) + 0.6 | 8.9 (8.6 to 10.5) + 3.0 |
| **One search of main's history for each record, not two** | 3.9 (3.3 to 4.1) + 0.4 | 2.3 (2.2 to 2.3) + 0.4 | 9.2 (8.9 to 9.7) + 3.1 |
| A refresh is judged without reading main's rows | 3.0 (2.9 to 4.1) + 0.3 | 2.6 (2.4 to 2.8) + 0.5 | 9.2 (7.4 to 9.6) + 3.0 |

Only the runs gain more than the noise. The single search stays, since it is less code. The last change does not touch the first two columns, which so show that noise.
It was taken out again, and is commit `9ac40f08`.

A refresh has no runs: main's writes are placed by the order of its history, which differs for each row. Placing them by the snapshot that reads them, as a branch's are, should give it runs too. That was not tried.

In one run of `tine bench merges --count 100 --files 2000 --objects 2000`, on three nodes at a load of about 300, a standard merge took 246 ms at the median, 766 at p99 and 922 at most.

With 2,000 tables a merge of one row took 91 ms. The statements that grow with the tables are `tine.written` (15 ms), four digests of the schema (10 ms) and the source's cut (9 ms). See [many-tables.md](many-tables.md).

## What remains

- **A refresh of many rows costs about twice the CPU that it did,** and a merge into a fork a third more. See above.
- **An ancient record of main's is deleted, though a later one may name the same branch.** If that branch is gone but not pruned, a choice can fail to give way to a fork that was made between the two. `TestModel` shows it with `-seeds 7`, since its world prunes no branch.
- **Ledgers still cancel.** Main's history of a table without a key has no origins, so a refresh brings back what main took from the target, and stores its opposite too. The templates "cancellations" and "settle ledger" remain, and so does `land/copies.go`.
- **Some questions about a whole tree still go by one base for the merge:** a git repository's join, and which files a directory's rename had seen.
- **Only main's rows are shown to level off in a running cluster.** In `TestPastsLevelOff` a record has 184 bytes after 5 winners, and 192 after 42. Files and objects are pruned by the same code, but are not measured.
- **`land.staging` is split into layers, but not into passes.** Only the `offer` is a value that one step returns. The `checker` still adds to a list of conflicts that the writes read, and a revert has no type of its own.
- **Random histories of schemas and reverts found two faults that are open:** `merges/B-a-column-that-was-given-back-does-not-land-with-a-childs-change` and `merges/D-a-drop-conflicts-with-a-sibling-that-took-the-tables-restoration`. The first is probably there because a receipt that both sides inherit is not among those involved, although one has given it back.
