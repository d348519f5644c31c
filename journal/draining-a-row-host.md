# Moving live branches off a row host

## The problem

A branch kept its home for life, and so did all that descended from it. One prepared branch could keep a host from being retired for months.

[Sharing a loss](sharing-a-loss.md) has what has changed since: hosts take turns, moves share transactions, and reverts survive.

## Options

| Option | Outcome |
|---|---|
| Change the branch's home in place | Its versions carry the old server's transaction ids, and its cuts that server's snapshots. One branch would have two clocks, in every view and merge. |
| Rebase it onto another host | That gives it today's main, which it did not ask for, and can conflict. |
| **Fork it onto another host, and move the handle** | Chosen. Children on other hosts already read their parents through mirrors, so no read changes. The branch gets one deeper. |

None of the first two was built. The holds, the deciding transaction and the recovery are [a rebase's](rebase.md). Two things differ.

- **The cut comes after the heir.** Doors must doubt the branch before its writers are held, and that takes an heir. But the cut that counts is taken under the hold. Changing the heir's cut would change a view that every cache takes to be fixed, so the heir is thrown away, and the handle goes to a second fork. The heir's own cut is copied first, so writers wait only for the rest.
- **Its databases go too.** One transaction locks and fences them all, and none can be created meanwhile.

## Then the host was still needed

A moved branch descends from one on the old host, so `host remove` would still have refused. A merge into main, or a fork onto a third host, copies from there.

Any server with a mirror could be copied from instead, but that one may be the next to be retired. So the removal mirrors those branches on main's server, which never leaves. It happens at the removal and not at the drain,
so a drain for maintenance costs main nothing. A managed main keeps no mirror, and there the removal waits, as before.

## Sessions

A session follows if all of it is in the door. Advisory locks and channels could be taken again on the new server, but another session might take the lock first, and a notification could fall between. So those end, as in a failover.

## What went wrong

A moved database had no tables. Its record was copied whole, with the mark that says that it began empty.

## Pairs

Tests are in `test/hosts/drain_test.go`. The promise check's `moves` relocates its branch, children and snapshots among resets and rebases.

| With | Does | Test |
|---|---|---|
| Writers, other databases, sequences | They wait. | `TestABranchChangesHostsUnderItsWriters` |
| Snapshot, fork | A snapshot moves too. Later forks copy from the archive. | `TestADrainedHostCanBeRemoved` |
| Merge, `--since` | One into it goes first or waits. One from it starts again. The name still stands for the ancestor. | The same, and the promise check |
| Revert | The branch stays, unless `--end-reverts`. The merge's cut is of the old branch. | The same |
| Real databases | The branch stays. | The promise check |
| Reset, rebase, both mounts | One move at a time. Mounts take it for a rebase. | The promise check |
| Death of the node | It has happened or not. | `TestADrainedHostCanBeRemoved` |
| Reclaim | The archive goes with its last descendant. | The same |
| Backup | The archive is in main's. | `TestRowHostsAreRestoredAndDetached` |
| `--combine`, DDL on main | As for any fork on another host than its parent's. | No test of their own |
| Upgrade | Nothing moves until a drain is asked for. | |

## A second reading

A move should change no answer. So two trees took the same random writes, DDL, forks, merges, reverts, resets, rebases and diffs, and only one was ever moved.
In about sixty histories they always showed the same rows and files. They differed in these, whose tests are in `test/hosts/left_behind_test.go`.

| What differed | Why | Now |
|---|---|---|
| A child's diff listed what it had taken from a moved parent. Reading showed that a rebased child had a like fault. | The child descends from the parent's former self, and has its receipts for the later one. | The base is the last of them that it took. |
| A moved parent's revert gave the child's work back, and did not overrule it. | The same. | `stemsFrom` looks through relocations. |
| A moved child's diff read a stale base. | Its new home had the parent only as of the fork, and not of the last merge. | A diff or a merge first brings each base, main's too. |

Two differences are left, and neither loses anything. One history had one more conflict, on a file for which a choice had been made. And a branch that takes
a moved parent's changes gets a veil over it, so a token that reaches only the branch must then diff against a snapshot. Veils go by handle, and the former self may hold what the later one removed.

**A lost host took the branches that had left it,** although each new home had a whole mirror. `--lost` now archives from those mirrors. Archiving at each
move would have covered it too, but would make every drain write to main's server.

That left two ways for `--discard` to take a moved branch: a managed main, and an ancestor that is still live on the host. Archiving a live ancestor would need a verdict for each of its cuts,
since no mirror has its latest. So the manifest refuses, in the entry that would discard, and a rebase is the way on: it reads only the new home's mirrors. The test is `TestARemovalDiscardsNoBranchThatHasLeft`.

No read was stale while a table was held behind, by views, partitions, inheritance, functions, defaults, checks, foreign keys, cursors or `MERGE`.
A host was seeded rightly through renamed labels, a bulk update, a rewrite and the death of its donor.
