# CI took 47 minutes, and failed beside other load

**How it showed.** `test/sql` came close to its 20-minute limit in one run, and the cases took 23 minutes. `TestLargeViewLoadsWhole` timed out twice.
A later run, at a load of up to 240 on 32 cores, failed three more tests.

**Found by.** Whoever ran CI.

| Test | Cause | Change |
|---|---|---|
| `test/sql` | Its tests take turns on one cluster. Why one run was so much slower than another is not known. | Three processes share them. |
| The cases | They ran on a quarter as many jobs as cores, and mostly wait. | Half as many. |
| `TestLargeViewLoadsWhole` | Under the race detector it took 12 s alone, and 61 s beside its package's other tests, though the machine was less busy. | It runs alone, and so does the test of a 40 MB merge. |
| `TestStalledScoutHoldsUpNoWriterAndHidesNoWrite` | It took the mount process's only child for the scout, and there were two. The other was probably the heir, which a recall starts. | It picks the scout by its command line, and still demands just one. |
| `TestOnlyAStandbyWithEveryAcknowledgedCommitIsServed` | A leader changed during its backup, which was refused, as documented. Another package's cluster lost its leaders in the same second, so the machine had stalled. It failed so again in the next run, at a load of over 300. | `test/operate` and the packages under the race detector run after the others, beside only the tests on PostgreSQL 15. Leaving it as it was, in the belief that this was rare, was wrong. |
| `TestRelayedClientsLeaveAFrozenNode` | In that next run, in the same seconds, its cluster lost its leaders and its first connection was cut, before the test had frozen anything. | The same. |
| `TestBackupAndRestore`, `TestAChangeOfLeaderSpoilsAFreeze` | In that run too, the first used up its minute before it had frozen anything, and in the second the node that had stepped down led again. | The same. |
| `TestASilentServerHoldsUpNoCall` | A healthy stand-in lost its connection while the other was silent. By inference, the same overload outlasted the 2 s for a connection. | None. |

The machine's wait was for the CPU, and hardly for the disk. By inference, the kernel's `autogroup` makes it worse: each PostgreSQL backend calls `setsid` and so has a full share, and all tests and their nodes have one between them.

No test's workload, seed or limit changed. The last can fail again on a machine with a load of several times its cores.

A second reader ran `scripts/test`, old and new, over a stub of `go`, as for 4 and 32 cores: every package runs on the same versions with the same flags, and a failure in any group or third of `test/sql` fails the script, though the 20 minutes now hold for each third and not for the whole.
