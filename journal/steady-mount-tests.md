# Rare failures among the tests of mounts

## Problem

Whole runs of the suite failed on a different test each time. To run the tests again finds few such faults: three passes over halves of `test/files`, at loads of 100 to 260, failed nothing.

## What was tried

| Way | Found |
|---|---|
| Read each test beside the waits in the code that it drives, and put a pause just longer than the wait at each suspect step | Three faults in four trials: [a mark that came back](bugs/a-released-branch-is-marked-silent-again.md), [`ESTALE` after a reset](bugs/a-slow-reset-fails-a-local-mounts-mkdir.md), and a scan that overtook its scout. [The heir's lost signal](bugs/an-heir-that-was-starting-missed-the-kill.md) did not show. |
| Stop a random process of the test for up to 0.9 or 1.6 s, about once a second | Nothing in `test/files`, `sandbox` and `objects`, or in `consensus` and `index` under the race detector. A stop halts a whole process, and two of those faults need one thread or one commit to be late. |
| The whole suite | The limit on kills, below. |

The stops at first failed six subtests that kill the mount process. That was the method's fault: the kernel sends `SIGHUP` to a stopped process whose group loses its parent, which ended the heir.

## Faults of the tests

| Test | Race | Now |
|---|---|---|
| `TestKilledMountsMatchADirectory` | Each of two rounds killed up to 150 times, and the mounts are given up after 200 short lives in a row. Only a slow machine fits so many in. With longer rounds, 9 seeds of 10 failed. | Each round has its own process, and none of the 10 fails. An heir that gives up says so in the log. |
| `TestStalledScoutHoldsUpNoWriterAndHidesNoWrite` | A scan waits 20 ms for a scout. One that comes later may be given no names, and is then rightly not killed. | The test's mount waits 5 s. |
| `TestLocalCutsAreOneInstant`, by reading | A cut waits half a second for a file that is being rewritten. And 15 cuts could outrun six turns of the writer. | It waits 5 s, and cuts go on until six turns have been seen. |
| Those that pause a mount, by reading | `kill` returns before any thread has taken `SIGSTOP`. | They wait until one has. |
| Two tests of `tine dev`, by reading | They asked whether a dead process's number was in use. With 32,768 numbers, the suite can go round in about half a minute. | They hold a descriptor of the process. |
| The tests of the CSI driver, by reading | They waited for the keeper's socket to exist, and not for it to listen. | They connect. |
| Any cluster, by reading | The relay chose from 10,000 of the same ports, and would keep one whose server was down. | Clusters take 20000 to 31999. |

A wrong guess: that the work between the two rounds always takes over a second, and so ends the row of short lives. It often takes less.

## A write that every takeover overtook

In one whole run of the suite, `TestKilledMountsMatchADirectory/default/seed1` stood for ten minutes at one `pwrite`. This is what the kernel's stacks showed meanwhile:

| Who | Waited in |
|---|---|
| The test's `pwrite` | `fuse_perform_write`, for its reply, with a page locked |
| Each new mount process | `fuse_reverse_inval_inode`, for that page, from two threads |
| Three children of the test's process, which had inherited the descriptor | `fuse_flush`, inside `execve` |

A takeover drops the open files' pages before it answers any request, so it can only time out on a page that a resent write holds. Each took several seconds, and the test killed each process within 0.1 s of its first answer. Why the write was not answered in that tenth was not traced.
The stall ended at about the test's limit of 150 kills. No value was wrong. Another subtest failed, probably because one of those children was its mount process.

Whether 0.6.1 does the same is not known: `takeOver` and `vacatePages` have not changed.

With no commit to finish, a takeover now waits 50 ms for the pages, and then answers requests while the last lease ends, as at any recall. `TestAnHeirAnswersWhatHoldsThePagesThatItDrops` gives the pages an hour.
That ends the wait of a second in each takeover. The stall itself was not reproduced, so why the write missed each process's tenth of a second is **still not known**.

## A mount that was blamed for another's stall

In a later run, one subtest of `TestKilledMountsMatchADirectory` failed after 145 s with "the mount process did not answer", and that process had logged nothing.
A child closes its copies of its parent's descriptors as it starts, and each close of a file on a mount waits for that mount. Other subtests keep files open on mounts whose processes they kill again and again.
The caller counted that wait against the 90 s in which the new process must answer, although it had not yet asked it anything.

With a file open on a mount that is paused for 95 s, a new mount failed with the same words and the same empty log. The 90 s now begin when the process has started, and the same trial passes.
It takes too long to keep as a test. No stacks were taken in the failed run, so that it had this cause is inferred. The stall of the other mount is the one above, and is not mended.
