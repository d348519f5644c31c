# A suite that passes every time

## The problem

Whole runs kept failing one or two tests, and a different one each time. That points to dozens of faults that each strike rarely. At a quarter of an hour a run, running alone would find few.

## Options

| Option | Result |
|---|---|
| Run a failed test again | Not built. It would have hidden a [lost append](bugs/a-mapping-of-the-last-page-zeroes-appends.md), a doubled one, and a false conflict. |
| More load | A run at a load of 400 took three times as long, and failed four tests. |
| Read the tests for races, by the kinds already seen | It found most of those that were fixed: see the [clusters](steady-clusters.md) and the [cases](steady-cases.md). Most were never seen to fail, so its gain is not known. |
| Run the whole suite on each new commit, without pause | Seven runs found five faults that reading had not, and one that a fix had just brought in. |
| Give each job a session of its own | Nodes' wait for a core fell from 86 ms to 5 at p99, in one sample each. |
| Let background work win each race on purpose | See below. |

Of those seven runs, three passed. So did the next, on a fresh clone. That is too few to give a rate.

## Cases that outran reclaim

One case of merges failed once, with a false conflict. A wrapper around `tine` that slept for 12 s after each `discard` made it fail at once. It had been open in 0.5.0, and had seemed fixed only because it reverted before reclaim came.
It is now two cases, of which the reclaimed one is open again.

The same wrapper, sleeping 6 s before each merge, revert, diff and rebase, then ran 136 cases of merges. Two more failed: their reverts were refused once reclaim had taken the schema that the merge left. Each now holds that schema with a fork.
Five ran out of the trial's time, and were not judged. A sleep costs no CPU, so this was far cheaper than load.

## What can still fail

- `TestNoProgramSeesPartOfAReset/local`, if a mount's notices are over 200 ms late. That is a known issue.
- `TestAMergeThatNobodyWaitsForDoesNotLand`, some tests of `tine release`, and the cases whose promise is a time, if a process stalls for a second or two.

## Two more, at a load of 200

Each failed once. Their causes were read, and not repeated.

| Test | Failure | Change |
|---|---|---|
| `TestBurstsOfFaults` | A restarted keeper could not bind its port. Three keepers share the test's process, and a child of one holds the others' listeners until it executes. | The test waits until the old listener has gone. |
| `TestAChangeOfLeaderSpoilsAFreeze` | The leader had not changed. `StepDown` gives up if no beacon has yet said that a follower knows this leader. | The test steps down until it has. |

`TestAnIdleOwnerHearsThatItsMachineHasSlept` panicked once. Its owner had no lock, so two checks of the term could both end the lease. It now has one, as every real owner does.
