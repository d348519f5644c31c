# What a merge keeps for its revert

## The problem

Each merge that could be reverted kept a whole cut of main, for a day. With hundreds of merges an hour those cuts see nearly every version that main overwrites.
An independent soak (a model's) found the history growing by 5.7 MB a minute, and the held files and objects by as much, for a tree of 10,000 small files.
So the cost followed main's writes, and not what the merges had touched.

## What a revert reads

This was found by reading, and then checked by logging each read at a revert's two cuts through the tests of reverts.

| It reads | For |
|---|---|
| The keys that its merge wrote, before and after | The values |
| Whether main has written any key since, and whether that has another row | Children that would find another parent |
| A parent's values as they were | The same, if its key has been given another row |
| Any parent, by value | A foreign key that is not valid, or that refers to other columns than the key |
| Any row | A merge that changed the schema |
| The directories above its files, their other links, a database's logs | Choices, and keeping SQLite whole |
| All of a git directory | Refs that have been packed, and objects that have been pruned |
| Every tracked file of a working tree | Times for `make`, and stat data for git. Both are right if the file counts as changed. |

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Let merges share an hourly cut for the other keys | Each key that is written in an hour still keeps a version, 24 times over. |
| Keep old files' entries, and not their contents | The shard still grows with main's writes. |
| Have each merge list what its revert may read | Work and bytes on the merge's path, and 10,000 lists in the manifest |
| Keep nothing at all of the rows that a merge did not write | See below. |
| **Narrow cuts** | Chosen |

**Files and objects.** The shard knows a merge's own keys with no list: their versions begin or end between its close and its reveal. The rest is listed by the reclaimer, as the horizon passes the merge, so a merge pays nothing.
Reclaim can make a file seem absent at a narrow cut, but never another version. So only what exists need be listed. If the list cannot be made, the cut is kept whole.
A fork's cut can be at the same version as a reveal. So a reader says that it is a revert, or a discarded fork's last read could find files missing.

**Rows.** Pruning has a second set of epochs, which leaves the narrow cuts out. By those it deletes only a row that was updated in place, and is not its key's last.
Insertions and deletions go by all the cuts, as before, and the last deletion now stays too: the update before it used to be what showed that a key had been renewed.
A merge that changes the schema keeps a whole cut. One beside the foreign keys above names their parents' tables, which stay whole.

**Reclaim may not change an answer.** So where a revert might or might not still find something, it never looks. That changes three rare answers:

- A parent that main has updated, and then deleted and inserted with its first values, counts as another row.
- A foreign key to other columns than the key, added after the merge, is checked and not asked which row it meant.
- Taking ours removes a link that main has made since, even where another file once had that name.

## Measured

`TestHistoryLevelsOffUnderMergesThatCanBeReverted` makes 12 merges of one key, and between them main rewrites 20 other keys, in each store.
It ends with 76 rows, 24 files and 13 objects held. Whole cuts see 240 more versions of each, by count.

Two scripts then compared reverts with and without pruning, and found no difference. One, an independent test (a model's), had 17 histories of rows, with changes of key and of schema.
The other had eight of files: a submodule, a linked working tree, a bare repository, pruned objects, a split index, hard links and renames.
Later, 86 random histories of rows or files, with 480 attempts to revert, gave the same conflicts and contents with reclaim every 50 ms as with none.

## What stands in the way

**One row of history stays for each key that main has written since the oldest such merge.** That levels off for a table whose keys are few or hot, and not for one that is appended to, or written evenly.
The row is the key's identity. A past names each of main's writes that the oldest cut does not see, so the history must know them too, or two sides would disagree on what they share.
Judging ordinary merges by the oldest whole cut, and only reverts by the oldest of all, would end that. Records on main would then need the older horizon, and the rules of foreign keys another way to tell a renewed parent.
It was not built: its errors would be false conflicts that depend on timing. A table without a key is kept as before, and a removed file or object leaves its name.
