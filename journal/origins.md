# Where main's rows came from

## Problem

A merge knows a version by its origin, the branch and transaction that first wrote it. Main's rows are the user's own, so their origins are in a side table.
That had one row for each key, which is all that a merge into main reads. A merge between two forks reads main as of older cuts. If main had merged the key again since,
the older row passed for main's own write.

The model test found that within four seeds, as a conflict that it had not predicted, and was given a tolerance for it. The tolerance hid a second effect: the older row
could land again, over an edit of itself, if the source knew of that edit only through a merge that had left the table out.

Row hosts had no origins at all. On a host, a branch that merged into main, edited the same row again and then took main's changes was in conflict with itself.
Nor could the guard against the second effect fire there, so on a host the edit was replaced with no conflict. A cluster of 0.3.0 showed both, and neither once it was upgraded.

## Options

| Option | Result |
|---|---|
| A conflict wherever main has merged the key again | Built. Safe, and refuses merges in which only one side changed the row. |
| The same, only for a source that has taken a merge with that table left out | Built, `8f096b6`. The manifest noted table names on each branch, and matched them loosely. The false conflicts of the first paragraph stayed. |
| An origin on each history row | A history row is written when its version is replaced, by a trigger that would have to look the origin up on every write to main. A deletion of a row that main never had leaves none. |
| **One origin for each merge of a key** | Chosen. A merge inserts where it upserted, and main's writers do nothing new. |

## Reclaim

An origin holds until its key has later history. But reclaim keeps only the first history row after each cut, and the last of all, so the write that ended an origin can vanish.
Reads used to ask the next history row which version it had replaced. That fails when the next write is an insert, which names none. Now the statement that deletes a history row also
deletes the origins that it ended, unless a cut lies between them. Of several origins between two cuts only the last stays, so a hot key has at most one for each kept cut.

## What the last format stored

Its lost origins cannot be recovered. The upgrade marks each surviving one as having perhaps erased another, and the first option applies to marked merges alone, until every cut sees them.

## The model

With the tolerance gone, `--since`, `--exclude` and `--combine` added, and bases worked out from sets of instants, the model found one more fault. A row that both sides had changed,
and that was built on an omitted change too, needed two rounds of `--choose`.
