# A file keeps its identity through merges and rebases

## The problem

Up to 0.6.0 a merge gave a new inode number to every file that its target lacked, since two renames of one file could otherwise land with one number. A rebase is a merge, so it renumbered
the branch's own files under its programs. Mounts hid that from descriptors, with a list of each file's former numbers and a guess by contents. They could not hide it from whatever compares numbers:
SQLite took a second connection for the last and deleted the first one's log, two mounts took one lock under two keys, and the kernel no longer found a socket's listener. Seven cases had that one cause.

Times had the same fault. A rebase stamped the branch's own files and objects as if they had just arrived, and main's edits, which had, kept their old times.

## Options

| Option | Verdict |
|---|---|
| A mount goes on showing the first number that it saw | Not built. Two mounts would differ, claims would still need moving, and git's index would be false after a remount. |
| Move claims by path at the handover | Not built. It mends locks alone. |
| A rebase lands files under their own numbers | Too little. After `merge && rebase` nothing lands: the file comes from main, under the number that the merge gave it. That was the reason given in [reset.md](reset.md) for thinking that no rebase can keep numbers. |
| A rebase writes the old number over main's | Needed, for what both sides made and what 0.6.0 landed. By itself it would carry every file that the branch ever made through every later rebase. And a reset to a snapshot of main would still change numbers. |
| **That, and a merge keeps a number unless the target has it elsewhere** | Chosen. |

Nothing is indexed by number. But a source has each number once, so its target can have it elsewhere only at a key in which the two differ. A merge reads those. A fork's first merge skips that if all its new numbers are of
files that it made, which is the common case. An index of numbers would double the records of every rename.

That trusts a source to have each number once, and its clients choose them.

| Against a number that is chosen to be another file's | |
|---|---|
| The door draws them | A mount shows a number before the door has heard of the file. |
| The client proves its draw, with the preimage of a hash | Earlier clients have no proof, and 53 bits against a million targets is a few minutes' search. |
| Each merge reads all of main | Half a second for 100,000 files. |
| **Each node keeps main's numbers, and reads only what main has written since** | Chosen. Eight bytes a file. A number that is found there is checked by a new read, since main may have lost it. |

A rebase then sets what nobody chose, the other way round (`merge/heir.go`). It asks the rule of merges what a merge of main would do with each key that differs. If that would not land, and the contents are alike, the branch's entry is put back.
What still differs is main's change, and goes through the same `timekeeper` as any merge's, with the sides swapped. Such entries keep the identity of main's version, so no diff or merge sees them.

Mounts now know a file by its number alone. Only a directory may change its number, in a reset, so that a working directory stays.

## What it costs

- A rebase reads the entry of each file that main has changed, while the branch's writers wait. With 50,000 new files on main it took 3.8 s, against 0.08 s before: one run each, on a machine with a load of over 100. It still reads none of main's rows or objects.
- A branch keeps an entry for each object and tracked file whose time differs from main's, and each rebase copies those. They count towards a merge's 250,000.
- A merge that brings new files, other than a fork's first, reads the entries that the target has changed since the two parted.
- A file that 0.6.0 renumbered counts as replaced in a reset to a snapshot from before that.
