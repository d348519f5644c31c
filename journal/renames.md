# Two renames of one file

Files merge by path, so `mv f a` on one side and `mv f b` on the other were two equal removals and two additions. Both copies landed, and nothing said so. Git calls it a conflict, and now Tine does.

| How to know that `a` is `f` | |
|---|---|
| Record each rename | A new stored field, which every writer must keep, and which old branches lack. |
| Compare contents, as git does | It reads every added file, and guesses at a threshold. |
| The inode number | Free, and it survives edits in place and covers directories. But a merge gives a new number to a file that the target did not have. |
| **The inode number, or else the extents, or else a number derived from the base's** | Extents survive any number of merges, and derived numbers one. |

The search runs only where both sides have taken a file from the base's path. Only if the source has it under a new name are the target's later writes listed.

A directory's rename moves every entry, which would be thousands of conflicts. An entry that went with its directory on both sides is part of that one conflict and its choice.

A file that was renamed and then *replaced*, as `sed -i` does, has a new number and new contents. It is a removal and an addition, as git too finds once it differs enough.

## What a second reader found

A choice removed *every* new name of the file on the losing side, though the conflict named one. After `mv f a; ln a twin`, ours removed `twin` too.
A choice now removes as many names as the file had. Among hard links nothing says which was the rename, so it takes one whose directory goes anyway, then one with the old last name, then the old inode number.

Editors and `sed -i.bak` save by renaming the old file to a backup. Two such saves with different suffixes were taken for two renames, and refused a merge whose lines `--combine` had joined.
Where both sides have a file at the path, the path alone now decides, as in git.

Found right: `--since`; a merge after the first rename was reverted; a revert of a rename that the target has renamed again (a conflict); `git mv`; a move on one side only; equal or copied files that move apart; a directory that is moved away and made again.
