# Rows and their keys

**The problem.** A merge pairs rows by key, and protects what history records. Eight cases lost or misplaced values with no fault, for two reasons.
A key need not keep its row, and only a branch's own writes said so. And `ADD COLUMN` fills every row without writing one, so those values had no protection wherever a merge inserts a row again.

## How to know that a key has another row

| Option | Why not, or what it costs |
|---|---|
| Pair halves that share a transaction and their other values, as 0.6.0 did on main | An `updated_at` defeats it. It also took `SET n = n + 1` for a shift of keys. |
| Pair on the transaction alone | Needs nothing stored. But a merge is one transaction, so theirs for one row that it inserted would make a conflict of each that it deleted. The upgrade uses it for 0.6.0's history, which has nothing better. |
| Give each row an identity, or log each move with both keys | Exact. But the user's tables have no room for an identity, and a log must be composed across every route between two branches. Not built. |
| **Marks: left, arrived, renewed** | They do not say which row went where. A choice therefore asks about every marked key, and values follow only where the answer does not matter or the other columns give it. |

Main keeps its marks among its origins, under negative places. Row hosts copy those, new side tables take them over and reclaim thins them, so no new table was needed.
A change of key on main writes two more rows. Its deletion and insertion of one key writes nothing more: history shows that, once reclaim keeps each key's last insertion.

PostgreSQL reports a row that changes partition as a deletion and an insertion. The recorder pairs them by command id, through a setting. A deletion from a partitioned table of main's so takes the recorder's general path.
A statement trigger would have been cheaper, but is one more object on the user's tables.

## Values that only one side has

| Where a row is inserted again | Its values come from |
|---|---|
| It has changed its key | The rows that left their keys, if they agree, or if each arrived with its other columns unchanged. Otherwise it is a conflict. |
| A revert fills its table again | The same key, read from the history that the merge's own `TRUNCATE` has just written. Otherwise one value that all rows share, or a conflict. |

A column that comes back is still added with the value of the unwritten rows, which writes none of them. Only the rows that were written since are then corrected. Updating every row from the cut would be simpler, but would make
the revert of a revert of `ADD COLUMN` cost the whole table.

## What failed

The first build updated a row in place when it arrived at a key that the target held, which left the old row's values there. The model of cells found that in its first ten histories, and a panic in a branch's revert too.
None of the eight cases did. Such a merge now deletes and inserts its rows.

It also took each insertion in main's history for a renewal, even that of a row which a revert had brought back. `TestRandomTrees` found the false conflict. Such an insertion now gets a mark that everyone has seen.
A mark that passes through a merge has the origin of the version that brought it, which may be later than its own. So one that came by two routes refused joins that it need not.

## Births

A join must know whether each side has the *base's* row. Marks answer another question: whether one side has a renewal for which the other has no receipt.

| Option | Verdict |
|---|---|
| Ignore the marks that the base's lineage holds | Not enough for the promise check's history, in which the target's copy bore the date of a later edit. |
| Copy each mark with its own origin | A layer that hides a deletion has no mark to copy, and `--since` gives no receipt to compare with. |
| Ask whether the base's past holds the renewal | A mark has a transaction id, which does not place it in a past. |
| **Name each row where it is inserted, and pass the name on in merges' records** | Equal names are one row by any route. Ordinary writes store nothing new. |

Equal names overrule a mark. Names can differ for one row, as after an old record or a rewrite, so a difference refuses a join only where [a choice has displaced a row](bugs/combine-gave-an-edit-to-the-row-that-a-choice-had-put-in-its-place.md).
Main forgets its ancient rows' names, so all of those are equal. That is safe only because a lineage keeps a name's date on main just if its own cut of main has that row.
A record grows by 3 to about 30 bytes. Reading a past looks main's row up once more, and reads at most 64 rows of its history if main has written it since its last merge.

## Reverts

A revert adds marks of its own. At first it cancelled none of its merge's, so [a fork that was older than both took the row for another](bugs/a-reverted-change-of-key-made-earlier-forks-children-conflict.md).

| Option | Verdict |
|---|---|
| Delete the merge's marks | Wrong for a fork from between the two. Row hosts would not hear of it either. |
| Have the revert restore the row's date of birth, and compare those | Reclaim forgets old dates. A fork from between the two then has none, like the restored row, and the two pass for one. |
| Cancel a pair wherever marks are read | A third branch would get no marks, and so could join with the reverted source's row. |
| **Cancel a pair only where a merge decides, and pass both on** | The revert names its merge and the key's earlier marks, so reclaim need keep nothing more. The other side must have seen those, and have had the change by no route. |

A key whose change was merged and reverted twice still counts as another's, and so does one whose marks came by way of a third branch. Both are conflicts that ours settles.
