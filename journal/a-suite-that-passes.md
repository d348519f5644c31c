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

## Before 0.7.0, at a load of 70 to 180

Two tests failed once each in a whole run. Four copies of one at a time, on five busy cores, failed within two minutes. Both looked like tests that were short of patience, and most causes were in the product.

| Test | Cause | Change |
|---|---|---|
| `TestWarmMountsMatchColdOnes` | Each package's tests begin with `go build`, which touches a program that is up to date. Every mount process took the new time for an upgrade, and killed itself in favour of its heir. That drops the spares, and could strike any test with a mount. | The file that runs is never an upgrade. |
| `TestAClientOfALostMachine…`, served before its move | The standby was promoted in 0.8 s, before the dead node was missed. The call to move the branch went to that node, and failed. | The client's own node then moves it. |
| The same | The test stops the node before the primary, so another node may have heard from that within the last 1.5 s. A silent machine's clients take longer to come. | The test has such news count for nothing, and lifts the limits of 3 to 15 s after which a client is served where it is. |
| The same, with no fast path afterwards | The client found its door gone before the relay's probe did. So it was not led, took the next door, and later went back to the first as a second writer. | The relay asks the way for that client too. |
| One of the consensus tests | A node panicked. Compaction came after a snapshot's state was installed and before its log was restarted, and read past the log's end. | Such a log is not cut. |

The first guess for the warm mount was that the kernel had evicted a page. The one line of the log that fitted nothing, "taking over from a mount process that has ended", had the cause.
The lost machine's test failed 3 runs of 12 as it was, 3 of 10 with the longer waits alone, 1 of 16 with the relay's change too, and none of 24 with all.

Three more were found by reading. Spares had one second to be vacated, and a pause of 20 ms in a scan passed for its end: their tests now wait for both events. A test that wrote to main ran beside those that fork it.

`TestAMergeThatLandsInStepsIsWholeThroughFaults` used a door whose node was still starting, and now waits for the nodes that it has killed. In about one such restart of all nodes in forty, one took 5 s longer.
Its stack showed it waiting for its first proposal. By reading, that was forwarded while the connection to the leader was still being made, which drops it and counts as no break. So it waits out `forwardTicks`. That is not mended.

## A wait for any lock, and two counts near their bounds

| Test | Cause | Change |
|---|---|---|
| `TestInstallLetsTheApplicationPass` | It [took the extension of a shared catalog](bugs/a-test-took-any-wait-for-the-one-that-it-had-set-up.md) for the wait that it had set up. | It waits for a blocker in its own database. |
| `TestAForkSharesACutOnlyWhileItsParentIsUnchanged` | It failed if its package ran whole. By reading, earlier tests had filled more tables than that shortcut looks at. | It has its own cluster. |
| `TestRandomRequestsCrashNothingAndKeepTheTreeWhole` | A new field of a request changed all that its seeds draw, and 191 commits succeeded where it wants over 200. | More seeds follow the first eight while too few have. |

A run of all the Go tests at a load of 50 found nothing in 23 minutes. So load alone is now a poor way to find these.

## A removed node that was slow to stop lost its counts

`TestNoRelayedSessionNoticesARollingUpgradeOrARemoval` failed once: the rollouts were no longer `clean`. That was the product. A stopping node offers its counts of usage only to nodes that are up.
But nobody sends beacons to a node that has been removed, so if it took two seconds to stop, all the others seemed down and it offered them to none. A stall of three seconds there gave the same gap.
A removed node now asks the others in the order in which it last heard them, and with that stall the gap was gone in two runs of two. The test that stays is of that order, since one with the stall would race the remover's eight seconds.
