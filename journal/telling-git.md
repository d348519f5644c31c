# Telling git what has changed

## Problem

In a fresh local mount of 36,828 files, `git status` took 1.0 to 1.7 s, against 0.15 to 0.19 on a disk. It asks about every file, and the kernel makes an inode for each. [No way of listing](fresh-forks.md) brought that near three times the disk's, and all grow with the tree.
Git's `core.fsmonitor` hook lets it skip the scan. But git then trusts the hook, so one missed path is a commit without that change.

## Gain

Five runs by turns, each in a fresh fork, at a load of about 40 on 32 cores. Milliseconds.

| | Time | Git's and the hook's CPU | The mount's CPU |
|---|---|---|---|
| A disk, with no hook | 125 (116–157) | 220 | |
| A local mount, with no hook (another run, at a load of 100) | 1,444 (1,273–1,656) | 766 | 1,730 |
| With the hook | **73 (67–80)** | 62 | 20 |

That is 0.58 of the disk's time, where the goal was 0.5. What is left is git reading its index, and starting `tine`. Every git command that reads the index pays for that start, also in a small repository.
With a token that is not known, the first `git status` took 1.5 s, and the next 40 ms.

## Choices

| Choice | Other options |
|---|---|
| The mount keeps a diary of paths in memory. For another mount's token, a door adds what the branch and its ancestors wrote since | Sending all changes at each question would need only the door, but git would wait for a commit, and for a cluster that is away |
| A token has the cluster, the branch, a version, the diary and the directory | A handle would still match after a reset. Without the directory, an index that is copied to another tree would be trusted |
| The door scans the view's layer, which it has in memory and which keeps deletions | The shard's log of changes is forgotten after minutes |
| The hook asks by an extended attribute | A socket cannot be reached from a sandbox that has only the tree |

## Two ways to miss a change

**A token is older than what its index says.** Git asks first, and looks afterwards. So an index from a parent can have a token from before a fork, and describe files from after it. The fork's history since that token is then empty, and wrong.
So another mount's token counts only if the index file itself was last written by the token's branch, not by a merge, and came down from there. Changes are sent in order, so the fork then has all that git saw.

**"Everything" does not empty git's cache of untracked files.** Git 2.39 only ignores it for one command. If that is `git add`, it stores the new token beside the old cache, and the next `git status` misses new files.
`TestGitMissesNoChange` fails if the hook answers `/` with a real token. So it names every tracked file and every directory instead. When it cannot, `/` comes with a token that is never accepted.

## Wrong guesses

`tine run` also set `core.untrackedCache`. The index then records the tree's path, and git warned at every `git status` in a mount elsewhere. With the setting in the repository it rebuilds the cache instead, so the manual puts it there. The figures above have it.

The hook refuses a tree that has a mount inside it. At first it went by paths in `/proc/self/mountinfo`, and so also counted a mount that the tree hides. Every answer was right, and nothing was gained. It now goes by each mount's parent.

## With other features

| | |
|---|---|
| Fork, snapshot; a new mount; writes by a default mount or the Go client | Only the paths written since are named. Tested. |
| Merge | Likewise, and an index that it lands means everything. Tested. `--combine`, `--since` and a revert write records in the same way, and have no test of their own. |
| Reset, rebase | The diary begins anew, and gives no token until the kernel has dropped the old names. Tested, with the mount kept. |
| The mount's death | Its diary is lost with its unsent changes, and an index that it had sent comes after all that it describes. No test kills one. |
| A node's death | After 2 s without an answer: everything. |
| Backup | A restored cluster has another number: everything. |
| Upgrade | An older node refuses the call: everything. |
| Reclaim | A branch's deletions are kept for as long as it is. Main's are not, so a token never names main. |
| Row hosts, DDL | Nothing in common. |

## A second reader

Read the diary and the hook, and ran 2,530 random steps: edits by both kinds of mount (mappings, hard links, renamed directories, `.gitignore`, stash), forks, resets, and 245 merges that landed, some with `--combine` or without `.git`.
One of the four repositories had a split index. After about three steps in five, `git status` with the hook was compared with one from a fresh index and no hook. None differed. Killed mounts and submodules were not tried.
