# A second reading of the checks that changed for 0.6.0

A check that was changed after it failed must be as strict as before, or have been wrong. Someone who wrote none of these read each. Five had become too loose, and one of those hid a wrong answer.

## The promise check

| Change | Verdict |
|---|---|
| A dry run with schema changes that "cannot tell" is repeated | Rightly outdated. The manual already allowed that answer. Any other refusal is still a breach, and so is a minute with no answer. |
| With two bases, a column that both sides have as one of those does counts as unchanged | **Too loose, and wrong for a user.** It is right for the newer value, and [loses an update](bugs/two-equal-changes-counted-as-one-after-crossed-merges.md) for the older. The merge and the judge now look at the base of the two bases. The judge also allows the join if both sides hold the very same write, as they did once in run 37. |
| The revert of a revert that left a file absent must keep a later file, with no conflict | Right for a user. That revert changed nothing there, so there is nothing to put back, and a conflict would offer only to delete someone else's later file. The judge still demands exactly one outcome. |
| "No other row host" always excused a relocation | **Too loose:** a run could pass with no move. Simply dropping the excuse would be wrong, since a host that lags by 3 s takes no branch even with no fault. A run must now have more moves than such refusals away from faults, and so at least one. `no_host_takes_a_branch` plants that. |
| A conflict was always allowed where a choice should give way | **Too loose.** The manual allows it only once a writer has been reclaimed. The judge now demands that the choice give way, unless a writer of that cell is discarded, or its line is longer than a record is sure to keep. In runs 35a and 37, no writer was discarded at 761 of 941 such meetings. |

Judged again by these rules, runs 34, 35, 35a, 36, 37 and 38 have no new breach.

`TestRandomTrees` still always allows that conflict, because its model does not know what has been reclaimed. It is as strict about overwrites. Giving way rests on the judge, on `ancestry/testdata/choices`,
and on `merges/D-a-choice-conflicts-with-work-that-was-built-on-what-it-kept`, which demands it in all three stores.

## Other tests

| Change | Verdict |
|---|---|
| SQLite's three modes race side by side | As strict: the same 36 races and checks, each mode on its own branch, and any one's failure fails the case. |
| The two tests of programs in a rebase are one | As strict: the same four runs, of an unchanged body. |
| `scale/B-a-forks-own-index-misses-mains-later-rows-on-a-row-host` waits for the entries' index | Rightly outdated. It waits for the same index, and checks the same. |
| `TestADeferredCheckThatMainsRenameStopsInvitesARetry` lets a host follow first | As strict. It still demands `40001`. A commit that comes before the host has the rename is valid. |
| The reset test sleeps inside `BEGIN` | Rightly outdated, since a lone read is now repeated. **But the test then left that read out.** It now demands that one return the state after the reset. |
| The tests of `follow` copy every table with rows beside the pulls | Their assertions are the same. **But none then copied a changed small table in the turn,** as a node does. `TestSmallTablesAreCopiedInTheTurn` takes the whole migration that way. |
| The test of an account's size takes a pulse | As strict. A node takes one all the time, and the bound is the same. |
| `TestAWithdrawnVerdictLeavesNothingBehind` keeps its revert for an hour | As strict. The log is still compared whole. |
| The annex's test splits a statement | The same test |

## The last fixes

The fixes that other second readers made to consensus, mounts, the manifest, the router and most of SQL were read too, and not run. That found no new loss or wrong answer, but for one gap that is now a known issue:
`Salvage` takes a surviving host that does not answer for one that is lost, so `host remove --lost --discard` then discards the branches that had moved there.
