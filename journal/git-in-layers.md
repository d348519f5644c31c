# Git's commits, index and files merge on top of each other

## Problem

[`--combine`](combining.md) merged a repository's commits, its index and its files apart, each from the instant that both branches share. An independent test of landings (a model's) showed two ways in which that undoes main's work, with exit 0:

- Main has staged work when it is forked. The fork resets, and main commits. A commit writes neither the index nor the file, so in those two the reset was unopposed.
- Both sides pull a commit, and main reverts it. From the shared instant main has changed nothing, so the fork's copy of that commit won in all three.

## Options

| Option | Against it |
|---|---|
| Refuse if the base was not clean, or if git's merge base is later | An engineer's tree is seldom clean, and everybody pulls. |
| Check the merge commit out wherever both sides are clean | One unsaved edit brings the loss back. It also writes git's copy over files that git converts, as for LFS or CRLF. |
| Run git on copies of the three sides | It costs what is stored, and runs the repository's config. |
| **Merge the commits as git does, and put each layer's own work on the merged layer below** | Work that both sides inherited has no one base. |

Only the last was built. The commits' base is git's own, and the merge of several if there are several: that is plain use, once main has a local commit and both sides pull.
The shared instant still counts if a side has left its history, so that an amend does not come back.

For inherited work the rule asks whether each side still has it, by counting the lines that it added and removed. If both do, the instant is the right base. If one has dropped it
and the other has committed or staged it, it stays. If the source has dropped what the target only has in its files, a pull would keep it and a merge of files would not. [A test of its own](uncommitted-work.md) makes that a conflict.

The rule of files still decides almost every path. The layers overrule it only where the two differ, and then with one side's own file if they can. A file is made from a blob
only if both sides' files equal their blobs, so no filter is ever needed. Files are read only where the index's stat data does not vouch for them.

A wrong guess was that only `--combine` had this. `git checkout .` writes no reflog, so a plain merge had no conflict either. It now asks the same rule whenever the target has written its index, and refuses.

`TestLandingsEndAsAPullOnADiskOrAreRefused` compares random histories with git on a disk. 0.6.0 fails 12 of the 16 that CI runs. The first run of 200 found one more
wrong landing, a pulled file that both sides then renamed, and reverts that were refused over expired reflogs. With those mended, and three mistakes of the test's own, all 200 pass.

## A rebase

To swap the two sides was the obvious fix, and was rejected on paper: after a landing with `--since`, main has copies of the branch's commits, and would look like a source that has rewritten history.
Only what a pull never brings changes sides: which branch is checked out, the order of parents, reflogs, `ORIG_HEAD`, and objects that nothing names.

A winner that has just landed offers nothing, and so lost all of those in its next rebase. A rebase therefore reads all that the branch has ever written in a git directory. What it keeps
that way takes the identity of main's version. As the branch's own write, it would conflict with main's next commit.

## Lines

The library's search broke ties otherwise than git's. Diffing from both ends, and joining only if they agree, would refuse what git joins. So the search is now our own, from Myers's paper, and takes git's choice at each tie.
It agreed with `git merge-file` 2.39 in every verdict and text of 15,000 random lists of similar records, and of 4,000 texts of which up to all lines recur. The old one differed in 4 verdicts of 1,000 with 30% recurring.
Git stops looking for the shortest diff after some hundreds of edits, and this search does not, so there the two can still differ.

## Renames

The first try took any file with a removed one's contents for its new name. The model of random trees then had false conflicts in three seeds, since its files are six bytes long and often equal.
So small contents count only with the same name. Similar contents count only among files that git tracks: two builds' outputs are always similar.

An exclusion could silently leave out a rename's other half too. But it promises to leave out only what it names, so it asks.

## What the comparison with git catches

`TestLandingsEndAsAPullOnADiskOrAreRefused` plays 24 histories. On 0.6.0, twelve of the first sixteen fail. Old bugs were also put back one at a time:

| Bug | Histories that fail |
|---|---|
| Commits merge from Tine's base, and not git's | 5 |
| Each layer merges by itself | 12 |
| A rename against a removal is no conflict | 5 |
| A choice for a rename does not reach the commit | 4 |
| A layer does not know that both sides have pulled | None |

The third and fourth passed at first, since two sides seldom drew the same file. The last eight histories now make them.

Of 240 histories, one failed, seed 210. An aborted pull had made and removed a file that main had added, which is a conflict. Ours then removed main's file and left it in the commit, as an `rm` would, where the test wants a clean status.
That stays: the other way would take committed work from main for a change that the source never committed.
