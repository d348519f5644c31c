# Moving on to today's main in place

## The problem

A branch's cut of main never moves, so a refresh copies all that main has changed into the branch. The other way round, merging the branch into a new fork of main, costs
only what the branch changed, but left the user with another branch. With [handles](reset.md) that fork can take the name.

A branch of 100 rows and one file, three times each, alternately, on a machine with a load of 60 to 220:

| Main's new rows | Rebase, ms | Refresh, ms |
|---|---|---|
| 0 | 149, 102, 100 | 51, 22, 34 |
| 20,000 | 104, 288, 126 | 620, 779, 703 |
| 200,000 | 37, 46, 43 | 8,854, 7,825, 7,335 |

The rebase's times follow the load, and not main. With nothing to bring a refresh is quicker.

## Holding the writers

No write may fall between the merge's cut and the move, yet a conflict or a crash must leave the branch as it was.

| Option | Why not |
|---|---|
| Hold nothing, and check at the move that nothing was written | A busy branch would never be rebased. And the two stores' checks would be two decisions. |
| Fence the branch first, and after a conflict move the name to a fork of it | A conflict would fail open transactions and deepen the branch. Cuts and merges would have to learn to read a fenced branch. |
| Hold rows with a lock, and decide in the manifest | The lock goes with its connection. A write could commit between that and a late entry, and be lost. |
| **Hold rows with a lock, and let that transaction decide** | Chosen. It ends by writing the fence, so it commits only if the lock was held throughout. Files and objects are held by marks in the shard, which last. |

This nearly lost writes by another way. A statement skips the look at the fences if its door knows of as many discards as the last fence counted, and this fence comes before its discard. So doors
stop vouching for a branch from the moment that it has an heir (`Access.Doubted`), and the fence counts one more than any of them can have claimed.

Recovery first bars merges into the heir, and only then waits for the lock. In the other order, a paused coordinator could take the lock and fence after recovery had found no fence.

## What a merge does not carry

- **What main has declined.** The heir inherits main's receipts, so what `--exclude` once left out, or a revert took back, is not offered. The branch would have lost it without a word. That is refused, unless `--drop-left-out` is given.
- **Multipart uploads.** Their parts were acknowledged, so that is refused too.
- **Other databases.** They belong to the handle, and simply stay. One that was made from the branch keeps the old branch's cut of main.
- **Inode numbers.** A merge gives new ones. A default mount took every file for replaced, so an open log and a working directory went stale. After a rebase, mounts now know a file by its path and contents.

The queue's trials were already forks of the target that take a winner, so it had no refresh to replace. Winners rebase after it, or to settle what it refused.

## Pairs

Tests are in `test/branching/rebase_test.go` and `test/files/rebase_test.go`. The move itself is a reset's.

| With | Does | Test |
|---|---|---|
| Fork, snapshot, reset | They see what they saw, and a reset can go back to one from before. | `TestARebaseCarriesOnlyWhatMainLacks` |
| Merge | One into the branch goes first, or waits. Choices hold for the later merge into main. | `TestARebaseWithAConflictChangesNothing` |
| `--combine`, `--since`, DDL on main | As in any merge into a fork of main. | No test of their own |
| `--exclude`, revert | Refused, as above. | `TestWhatARebaseRefuses` |
| Writers, and mounts | They wait. | `TestRebasesLoseNoWrite`, `TestProgramsLoseNothingInARebase` |
| Row hosts | The heir has the branch's home. | All, with `TINE_TEST_ROW_HOSTS` |
| Reclaim | An heir that is abandoned is discarded. | No test of its own |
| Death of the node, or of its connection | The fence says which way it went. | `TestARebaseOutlivesItsCoordinator`, `TestARebaseThatLosesItsLockStartsAgain` |

## A second reader

One revert on main barred the rebase of every fork made since that merge, since the mark did not say whose work it was. It now does (`TestARevertBarsOnlyTheRebaseOfItsOwnWork`).
A branch that has been rebased inherits its own work from main, and nothing tells that from others', so it is still refused. The rest is in [reset.md](reset.md#a-second-reader).

`TestRebasesLoseNoWrite` once failed on row hosts: all three of an SDK's attempts at a put arrived during rebases, and each got a 503. A retry now waits for a rebase that is under way, so only one that begins after it can overtake it.
