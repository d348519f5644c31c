# Rare failures among the cases

## The problem

Six whole runs in a row each failed one or two tests, and never the same. In those runs any process could stall for a second, though the same test was steady when it ran beside the suite, at the same load.

## Why processes stalled

With `sched_autogroup_enabled`, Linux divides the cores between sessions first, and then between a session's threads. Each PostgreSQL backend calls `setsid`.
So one backend weighed as much as all of the suite's nodes, test programs and shells together.

It showed when a timed case was measured beside the suite, at a load of 270, and was as quick as on a quiet machine. It had a session of its own.
`/proc/PID/task/*/schedstat` gave the time that the nodes' threads waited for a core, for each wake-up:

| Nodes in | Load | Mean | 99th percentile | Worst |
|---|---|---|---|---|
| The suite, as one session | 254 | 1.5 ms | 86 ms | 397 ms |
| A session of two cases, in the same seconds | 254 | 0.1 ms | 3 ms | 12 ms |
| The suite, with a session for each job and case | 210 | 0.5 ms | 5 ms | 76 ms |

Each row is one sample of half a minute, read ten times a second. A request needs many wake-ups in a row.

So `scripts/test` and `test/bugs/run` call `setsid`. Both must, or whatever stays in the common session gets less still. Turning the kernel's setting off was not tried, since a test must not change the machine.

To starve a case without loading the machine, give it a session and write 15 to its `/proc/self/autogroup`. Beside the suite, nodes then waited up to 833 ms.
Of 170 cases with faults, threads, row hosts or real stores, about half ran so, and one failed: a fork took 4.5 s where 4 are allowed, with a node cut off from the database.

## Cases that were wrong

| Case | Race | Now |
|---|---|---|
| `scale/C-a-forks-latest-rows-…` | Reclaim's reads of the history counted as the fork's. It failed 7 runs of 24. | It first waits for those reads to be reported. |
| `operating/D-files-that-swap-names-…` | The file could move between the listing and the search. | It tries the paths in the order in which the file takes them. |
| `core/B-a-batch-says-…` | A restarted server answers before `tine dev` has written its pid file. | It reads the server's own. |
| `operating/D-write-back-drops-…`, `assorted/D-nohup-…` | A sleep stood for a condition. | They wait for the condition. |
| `operating/A-a-rehearsed-restore-takes-a-stopped-…` | A rescan had 3 s, only so that it would end if the cluster had not started. | It asks whether the cluster has started. |

Only the first was seen to fail. The others were found by reading.

## Margins

These bounds were measured beside the suite, and left as they are. The last six rows are one run of each case.

| Measure | Seen | Bound |
|---|---|---|
| A relayed client's wait for a paused node | 2.1 to 2.4 s | 3 s |
| A fork while one node has lost the database | 2.2 s | 4 s |
| A merge behind a paused coordinator | 1.9 s | 8 s |
| The end of a side index's copy after a discard | 1.2 s | 4 s |
| A refresh of a large schema | 4 s | 90 s |
| Locking a keyless table after an update | 0.6 s | 7.5 s |
| Calls of a hasty caller until its merge lands | 4 | 40 |
| A node's memory, in ten cases | 99 to 373 MiB | 512 MiB |

The first is the thinnest, and is the promise itself. The relay could give up sooner, but [a shorter limit cuts off healthy nodes](bugs/relayed-client-waits-over-three-seconds-for-a-paused-node.md).
