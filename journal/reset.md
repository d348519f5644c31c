# Stepping back in place

## The problem

Going back to a checkpoint took a new fork, and so new credentials, a new mount and a new sandbox. That killed the application's server, and left the kernel with nothing
cached. The obvious guess, merging the checkpoint into the branch, said `landed` and changed nothing.

## A name is a handle

| Option | Why not |
|---|---|
| Undo the branch's writes, as a revert does | It costs what was written, rewrites a history that children read, and the undoing would merge as changes. |
| Hide a range of the branch's versions | Every view, in SQL and in the index, would need a list of hidden ranges that grows with each reset. |
| **Fork the snapshot, and move the name** | Chosen. No store learns anything new, and reclaim already deals with a discarded branch. |

A handle goes by the id of its first branch, so old manifests need no migration, and old credentials stay right. Sessions' channels and advisory locks are keyed on it.
Everything else stays keyed on the branch, so no cache can be wrong after a move.

## One entry is not one instant

The manifest moves the name in one entry, but nodes hear of it at different times. A client could read the snapshot through one node, and then have a write acknowledged by another, in the
old branch. So nobody may use the new branch until the old is fenced in every store. Doors that meet the fence wait, and follow. Package `move` has the order.

A discard does not recall leases, since stale reads of a discarded branch are still its data. A reset must, so it first commits a mark that recalls them and bars new ones.

A local mount asks nobody. The first plan had it stop answering, drop its caches and wait. That deadlocks: dropping a name needs the directory's lock, which a waiting caller holds. Instead
the stores are fenced first, so that the mount is the only thing left that shows either state, and its own switch is the instant of the move. It voids the attributes of all that changed, which
takes no lock, and callers then wait at those until the names and pages are gone. A new epoch would have been one notice, but breaks `getcwd` and detaches bind mounts.

It compares only directories that the door names or that have unsent changes. The door finds those from the two lineages' own versions. A removal's record may have been reclaimed, but its directory's times have not.

## Wrong guesses

- A release that came between the entry and the handing over went to the new branch, found no owner, and left the reset waiting for a dead mount. It now goes to the old one until that is fenced.
- A child's diff against a parent that had moved was aborted for ever, since its target was no longer live.
- A commit whose reply was lost was repeated in the new branch, which had not heard of its id. Across a rebase an append could land twice. Go's clients now pin each commit, and report an unknown outcome instead.
- The kernel appends at the size that it last heard of, without asking. After a reset had shortened a log, the next line would have followed a hole. The mount now places such appends itself.

## What it costs

The aims were 15 ms for a checkpoint and 50 for a reset, as much after 1,000 as after one. A turn here writes five files and updates a row. All are medians in ms, from Python,
with three nodes and a local mount. The machine had 32 cores and a load near 500, so read the ratios.

A new branch took turns with one at the end of a chain of 1,000 checkpoints and resets, 2,000 forks deep:

| Four rounds | New | After 1,000 |
|---|---|---|
| Checkpoint | 31, 27, 21, 15 | 33, 34, 27, 20 |
| Checkpoint with nothing changed | 22, 21, 16, 13 | 27, 30, 21, 16 |
| Reset | 41, 38, 26, 27 | 54, 54, 30, 28 |
| The first `UPDATE` after it | 8, 9, 7, 6 | 20, 23, 22, 23 |

With a default mount a checkpoint took 6 to 10, and a reset 28 to 32. So a local mount's checkpoint is mostly its four commits on the desk, one after another.

**On a busy node each of those waited for the beat.** They are steps of a protocol, with somebody waiting, so they no longer do. With 24 other branches writing, old and new alternately:

| | Before | After |
|---|---|---|
| Checkpoint | 107, 101, 292 | 51, 59, 56 |
| With nothing changed | 77, 67, 242 | 23, 39, 44 |
| Reset | 104, 93, 333 | 52, 73, 65 |

Two further savings were not built. A cut could skip a resting mount, and an unchanged checkpoint would then cost what a default mount's does. But a fork acknowledges stores to
mappings, of which the mount hears only by asking the kernel. And a rest could stand in for the last two commits. But ending one writes to the branch's files and recalls leases, and
programs could no longer go on when a hold runs out with the cluster away. So an unchanged checkpoint stores only a marker and a record, but takes three quarters of the time.

## Pairs

Tests are in `test/branching/reset_test.go` and `test/files/reset_test.go`.

| With | Does | Test |
|---|---|---|
| Fork, snapshot | They see what they saw. One that races a move waits for it. | `TestAResetKeepsAllButTheData` |
| Merge, `--combine`, `--since` | The branch is an ordinary fork of the snapshot. A merge under way fails. | `TestAResetFailsTheMergesThatItOvertakes` |
| Revert | Of a merge into the old branch: refused. | The same |
| Reset | One at a time; the next waits. | `TestAMountShowsEachSnapshotThatItIsResetTo` |
| Row hosts | The new branch has the old one's home, and copies what it inherits. | All, with `TINE_TEST_ROW_HOSTS` |
| Mounts | They switch in place. A silent local one refuses the reset. | `TestProgramsCarryOnThroughAReset`, `TestNoProgramSeesPartOfAReset`, `TestAResetMendsABranchWhoseMountHasDied` |
| Other databases | The snapshot's replace them. | `TestAResetTakesBackTheOtherDatabases` |
| Tokens | Reach follows handles. | `TestWhatAResetRefuses` |
| Reclaim | As after a discard. | `TestWhatAResetStepsOverIsReclaimed` |
| DDL on main, backup, upgrade | As for any fork. A record with no handle has its own. | No test of their own |
| Death of the node, or of the mount | The manifest's leader settles it; it waits for the release. | `TestAResetOutlivesItsCoordinator`, `TestAReleaseEndsAResetThatWaitsForAMount` |

## A second reader

**A write that was repeated across a move landed twice.** An S3 SDK cannot be made to pin its call, and Python's `files` did not. Their ids were known only to the old branch.

| Option | Why not |
|---|---|
| Refuse every retry in a branch that has moved | Nothing says when its call began, so that is for ever. And a rebase relies on retries. |
| Copy the ids to the new branch | Each move would cost all that the handle had ever written. |
| Give all of a handle's branches one shard | A shard follows from the id, and skipped ids would keep its fences from joining. |
| **Leave the ids where they are until the handle goes, and ask every shard** | Chosen. A move adds two keys to its fence. |

Only a branch that has moved asks: for each S3 retry, and each write of a file over HTTP that has an id. A first attempt can be late only if a retry was committed, so a node asks about those once, unless one was.
Asking took a write from Python from 3.8, 2.1 and 4.1 ms to 4.7, 4.7 and 5.5, on a loaded machine. The test is `TestAWriteThatIsRepeatedAcrossMovesHappensOnce`.

**An open file did not outlast a reset across a rebase.** The rebase gave it a new inode number, and the reset compared numbers. A local mount then took its writes as those of a removed file.
A rebase cannot keep numbers, since main has its own for what it has already taken. So a mount remembers each number that a file has had (`filewire.Aliases`), which also lets hard links outlast a rebase.
The test is `TestOpenFilesOutlastAResetAcrossRebases`. A mount that first met a file two rebases later could not trace it, since each number was a hash of the last.
Now all the numbers that merges give a file at one path share a family, which follows from any one of them. That needs no stored history, and mistakes one pair in 2^27, as before.

**Calls that raced a move failed needlessly** (`TestCallsThatRaceARebaseGoOn`). A `Parse` by itself met the fence while it was planned, before the loop that repeats statements: 30 times in 60 rebases.
That can also fail `TestAResetOutlivesItsCoordinator`, whose read is a new statement. A fork or merge was told that a live branch was discarded. And the door took its own cancel of a write for the client's; that has no test.

Random histories of writes, checkpoints, resets, rebases, forks and merges agreed with a model that keeps each key's whole past, in all stores and both mounts, and on row hosts.
Nothing was lost in 213 rebases with nodes paused in turn, nor of 8 million stores to a mapping. DDL on either side, sequences, temporary tables, `--combine`, `--since` and git's hook were right, tried by hand.

**A local mount could wedge for ever.** The goroutine that answers readers waited for a batch to land. That batch had met the fence, and waited for the same goroutine to follow the move.
A writer and a reader from outside did it at the second reset (`TestAMountThatIsBeingReadFollowsAReset`). Once a mount knows of a move, neither that goroutine nor a write waits for the old branch.
