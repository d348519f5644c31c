# Merging into any branch, and reverting

## Problem

A merge could only go up the tree. So a prepared branch could not take main's changes, a winner could not be tested on today's main,
and nothing could be undone. The options below were settled by counter-example. None of the rejected ones was built.

## What lands

The rule in [merge.md](merge.md) compares version vectors, and never needed the target to be an ancestor. Criss-cross histories need no merge
base for it either: a key whose two versions are concurrent is a conflict. What was missing was main. Its rows have no versions, and it kept only its latest receipt for each branch.

| Option for bringing main's changes to a branch | Against it |
|---|---|
| Move the branch's cut of main forward | Every cache, shortcut and open session relies on a view never changing. |
| Merge the branch into a new fork of main, and swap their names | Credentials and mounts belong to an id. |
| **Read main's history between the two cuts, and land that as versions** | The branch stores what it takes. |

A receipt holds its cut, so both ends of that stretch of history are kept. Reclaim keeps only a key's first row after each cut, which is enough:
the same cuts see it as see the true last write.
The row's origin must be kept as well: [origins.md](origins.md).

A table without a key has no origins on main at all, so a refresh brought the branch's own rows back a second time. Receipts say which of the branch's entries main had
taken between the two cuts, and the merge cancels those. If nothing comes back to match one, main either removed the row or was told to leave it out. The first
design followed main, and would have deleted a branch's rows after `--exclude`. It is a conflict.

## Schemas

A schema has no versions, so it does need a base: the later of the source's latest instant that the target has, and the reverse. Where neither holds the other, the one that changed the
schema serves. Between branches that share a third by different routes, there may be none, and the merge is refused.

One table can then be stored three ways: as a branch made it, as main remade it, and as a refresh copied it. The base and the source are restated in the target's storage before
they are compared. A column that main added takes its value from the rows and not from its default, which Django drops as soon as it has filled them.

An ancestor outlives its source, and so takes over the tables that the source made. A trial does not: discarding it would have dropped the winner's
tables. It borrows them, which keeps the winner's record. Two branches can borrow from each other, so reclaim traces those links and does not count them.

## Revert

| Option | Against it |
|---|---|
| Keep the source, and restore its base | The base is not what was replaced, after a `--choose` or a trigger. |
| Copy what is replaced to a hidden branch | Every merge writes twice. Later writes could be found only by value, which misses a write of the same value. |
| Cut the target before the merge | A writer can come between the cut and the merge. |
| **Cut the target's rows while the merge is prepared** | Each merge keeps a cut of its target for a day. |

A prepared merge has locked every row that it writes, so a snapshot taken then is exact for those. The shard's position at the close is exact for files and objects. The snapshot is taken
while the shard closes, so the merge waits for one commit and not for two. Main's history already has the merge's rows under its transaction id, including those that triggers wrote.

A revert is then an ordinary plan: its source is that cut, and its base is the cut with the one transaction added. Conflicts, constraints, choices and crash recovery are the merge's own.

Reclaim cancels a keyless table's addition against a later removal, which hid an engineer's update of a merged row from the revert. A merge therefore notes how many such rows it wrote.

## Cost

`tine dev` with PostgreSQL 18, on 32 shared cores at a load average above 150, and a table of 300,000 rows. Merges of 150 rows into main took turns with and without
keeping a cut, 40 of each. The other figures are of single calls.

| Call | Time |
|---|---|
| A merge that keeps nothing, median | 43 ms |
| One that can be reverted, median | 42 ms |
| Its revert | 49 ms |
| Main into a branch, 12,000 rows | 446 ms |
| Again, 10 rows | 25 ms |
| Again, after main added a column | 468 ms |

## The model

`TestRandomTrees` merges any branch into any other, with `--since`, `--exclude` and `--combine`, diffs any two, and either reverts main's merges or keeps a table without a key.
Its model has no vectors in it: a branch is a full copy, the set of its writes, and the set of the instants that it has taken in. It predicts every conflict and every joined value.

## What still cost what was stored

Times are of single calls through the command line, old and new side by side, at a load average above 60, on a table of 400,000 rows.

| Merge | Cause | Before | After |
|---|---|---|---|
| 10 rows `--since` a prepared branch that wrote 200,000 | It listed every layer's versions, and then dropped those received. | 650 to 1,200 ms | 180 to 330 ms |
| Main into a branch, after main added a column | It read the table to learn what the untouched rows hold. | 1,390 ms | 205 ms, a few minutes later |

Two untouched rows now stand for all, but only if no rewrite can have given each its own value. Sampling alone would pass a default such as `random() < 0.0001`.

A refresh of files read main's whole list of keys once its cut was older than the shard's log of changes, which is minutes. Keeping that log for as long as any cut would cost every write for a day.
An index by age on the write path would cost main's writers two more keys, and an attach one for each file. So a version is listed only as its change is forgotten, if it is still current and an older cut is kept.

## Bringing back what a merge dropped

A revert refused to restore a dropped column or table, so the revert of a migration could not be undone. The cut from before still shows them. Main's table can always be filled again from it,
but then any later write to the table is a conflict. After the revert of an added column, the rows that it did not write all had one value, so only the others need to land.
Two first tries were wrong. A restored serial began again at 1, because no cut can read a sequence that is being dropped, so the merge now notes its value. And in a branch's table without a key, the entries that
remove rows lack the column, which swapped two rows' values. That case is refused.
