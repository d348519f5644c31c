# The times of merged files

## The problem

A merge kept each file's times. A winner edited `src`, main ran `make` afterwards, and a trial with the winner merged built nothing: the queue's check passed a broken winner.
Giving every landed file the time of landing fails the other way, since a landed *built* file then hides an edit.
[The attempts with times alone](bugs/make-misses-a-source-file-that-a-merge-or-a-revert-changed.md) each broke a history that was right before.

## The rule

Git knows what times cannot: it tracks the inputs. Making an input newer is always safe, and costs at most a rebuild. So a merge, unlike a [revert](#reverts), never moves a built file's time, and renews a tracked file if

1. it lands with other contents, or with an older time than it had; or
2. it is the target's, no newer than an untracked file that lands, and the source has other contents there, or had it newer than such a file.

Suppose a built file looks fresh after the merge. If it is the target's, none of its inputs landed, by 1. If it landed, the source had the same inputs and also took it for fresh, by 2. Either way it was fresh on the side that built it.

| Tried | Result |
|---|---|
| Only 1, which is what a pull does | A pull brings no built files, and a merge does. A fork that first builds `b.o` after main has edited `b.c` lands a stale object that looks fresh. |
| Backdating untracked files that land | Weighed only. It hides a new input that nobody has added to git, which was right before. |
| 2 only for the target's writes that the source has not seen | 2 of 12 random histories kept a stale build. Main takes a fork's `c.c`, and its `c.o` is rightly stale. The fork takes main, skips its own `c.c` with the old time, and gets `c.o`. |
| **2 by comparing both sides' tracked files** | No stale build in 40 histories. It reads two records for each tracked file, but only if untracked files land in that working tree. |

A renewed file keeps its identity as a version, so later merges see no new write.

## Reverts

The first version used the same rule, and so stopped renewing untracked files. A revert of an untracked *input* then kept the build that the target had made from the merged one, which 0.5.0 rebuilt.

| Tried | Result |
|---|---|
| Take an untracked file for an input unless git ignores it | Weighed only. `config.mk` and `.env` are ignored inputs, and would stay wrong. |
| **Renew all whose contents are replaced, in their order, as 0.5.0 did; then, later still, the tracked files that those could hide** | Right for both. Those are the ones that differ from the restored state, or were newer there than a renewed untracked file. |

A restored built file still hides the target's later edit of an *untracked* input, as in 0.5.0 and as outside git.

## Git's index

The index remembers each file's times and inode number, and plumbing such as `git diff-index` trusts it. So the merge writes the new ones into the target's index, whether or not one lands.
It does so only where one side's index vouches for exactly those contents, and never makes git trust an entry that it would have checked.

Random histories also showed the opposite fault. Forks share inode numbers and git compares whole seconds, so the source's entry passed for the target's own edit of the same size, and `git status` was clean. Such an entry now loses its stat data.

A second reader ran the manual's queue, and found the first winner's file in `git diff-index` once the second was joined. A renewed file is newer than its index, so git reads it, and a join drops such an entry's stat data.
The mended index now keeps that data, and takes the file's time instead, so git still reads the file.

The library's decoder drops flags, and reads neither SHA-256 nor a split index. `gitrepo/index_file.go` finds the entries and changes them in place. It makes a split index whole, since the shared part is named by its hash.

## Cost

In a repository of 32,000 files, three merges of one commit and one built file took 279, 289 and 390 ms, against 104, 142 and 191 in 0.5.0. The two ran at the same time on a busy machine. Both indexes are read, one is written again, and each tracked file is looked up.

A profile of nine such merges, with and without a commit and a built file, put 36 ms of CPU a merge in this work, or about 1 µs for each tracked file. It is in three near equal parts: reading indexes, comparing tracked files, and mending.
The first is the size of git's index, which is one file. The second runs only if an untracked file lands. The third could visit only the written files when no index lands, which is not built.

## Outside git there is no rule

A merge may choose times, and nothing else: the contents are what the two sides wrote. `make` rebuilds a file exactly when a prerequisite is strictly newer.

Let a fork write `x`, and main then write `y`, and let the fork be merged.

- With the makefile `y: x`, the fork edited an input, and main built from the old one. The merge must leave `x` newer than `y`.
- With the makefile `x: y`, the fork built, and main edited the input. The merge must leave `y` newer than `x`.

The two histories have the same writes at the same instants. They differ only in the makefile's text and in which files were read, and a read that the kernel's cache answers never reaches a mount. No order serves both, and a tie serves neither.
A makefile can compute its rules by running any program, so reading it is no way out. Nor is a refusal narrow: it would refuse every merge in which both sides wrote a file.
Reverts have [a like proof](bugs/make-misses-a-source-file-that-a-merge-or-a-revert-changed.md).

The proof holds too for an input that git does not track, for a built file that it does, and for one outside the working tree. An untracked file keeps its time in a merge. A built file that git tracks is renewed, so as after a pull it can hide a later edit of its input.
`B-make-misses-a-source-file-that-a-merge-changed` and `B-a-built-file-that-a-revert-restores-hides-a-later-change-from-make` have no repository, and stay open.

`B-a-tracked-built-file-that-lands-hides-an-edit-from-make` plays the two histories above in a repository that tracks both files. Git's index and commits are then the same in both, bar the makefile's text, so git adds nothing to tell them apart.
Tine serves the first, as a pull does. Whichever it served, that case would fail.

## What a second reader tried

Right: the manual's queue with three winners, one of them broken; a real submodule; linked working trees, beside and inside the first; an attached tree, whose real files get the new times; a merge and its revert there.
The proof above holds. What was wrong is under [reverts](#reverts) and [git's index](#gits-index).
