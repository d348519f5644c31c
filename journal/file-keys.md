# How paths, renames and hard links are stored

## The problem

The index is a sorted map of versions, and a merge compares it key by key. A tree has to be laid on that
so that a `stat` is as cheap in a deep fork as in main, siblings that work in one directory merge without
conflict, and programs still find what they rely on: directory times, hard links, atomic renames and
inode numbers that stay put.

## Paths or inodes

Only the first of these was built. The choice was made on the merge, not on a measurement.

| | Keyed by path (kept) | Keyed by parent inode and name |
|---|---|---|
| `stat` with no cache | One record | One for each level |
| Both sides make the directory `build` | One key: their files land side by side | Two inodes: one side's files must be moved |
| Each side moves a directory into the other's | Conflicts on the paths | A cycle, unless the merge looks for one |
| Diffs, conflict reports, exclusions, write-back | Have the path | Must work it out |
| Renaming a directory | Rewrites every record below it | One record |

The last row is the price. A rename is one transaction, which moves records and no contents:
1.0 s for 30,000 files on a loaded machine, against 7 ms on its disk. Above 120,000 records it is refused with `EXDEV`, which `mv` answers by copying.

The key is the directory, a NUL and the name, so a listing is one scan that never enters a subdirectory.

## Directory times

Adding a file changes its directory's times. Were they in the directory's record, every pair of siblings
would change the same key, and so would every pair of writers in one directory. They are in a record of
their own, right after the directory's, which is written without being read and which merges skip. A merge
sets the times of the directories that gain or lose a name. That record's stamp also tells a mount that
the branch has removed nothing from a directory, so forks of one cut can share its listing.

## Hard links

A file with several names has its whole entry under each, and each lists all the paths. Reading stays one
record, and a file with one name pays nothing. A write goes to every name, hence the limit of 256. A merge
that would land only some of the names is refused.

## Inode numbers

They are random, 53 bits, and stored in the entry, so they are the same in every mount and fork, and
`git status` in a fork rereads nothing.

We first took random to mean unique after a merge too. It does not: if both sides rename one file
differently, both removals agree and both new names land, with one number. `diff` then calls the two files
identical without reading them, whatever has been written to either. So a merge keeps a number only
if it also takes that number out of the target, as an edit or a rename does; other files get a number
derived from their old one and their path. A directory that both sides made keeps the target's number,
since a program may be working in it. The cost is that git rereads a merged branch's new files once.

## Contents

An entry lists extents of immutable blobs. Editing one byte of a 1 GiB file stores that byte and a new
list: 6.5 KB for 138 extents. A log or a database would make the list ever longer, so small edits are gathered into [patches](patches.md).

Clients read by extent, not by path, so that an open file survives a rename and siblings share a cache.
One blob holds many files, some of which a branch may never have seen, so each extent comes with a keyed
hash from the door, and a read must present it. Making those took under 1% of the nodes' CPU in a
profile of standard rollouts.
