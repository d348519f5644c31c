# Rare failures in the tests of row hosts, usage and Python

These were found by reading. Only the first was then made to happen.

| Test | Its race | Now |
|---|---|---|
| `TestHostsComeAndGoUnderLoad` | A drain moves running rollouts. Each sent two statements as one transaction, which a move fails with `40001`, as the manual says. With moves in a loop, two of the first four failed. | It sends them one by one, and still allows no error. 163 moves failed none of 262 rollouts. |
| `TestADrainedHostCanBeRemoved` | An abandoned call could move the child after its home had been read, so the next fault point was never reached. | It reads the home at each try. |
| The same | While the other hosts lag, the last branch stays for that reason, and not for the one expected. | It waits for the reason too. |
| `TestAHostThatIsDownHoldsUpOnlyItsOwn` | The manifest hears that a host is down before the status does. Its forks could also expire on the dead host, and so hold up the wait for reclaim. | It waits for the status, and the forks have no time to live. |
| `test_a_lost_reply_forks_once` | A fork of over half a second brings a health check, which the test's proxy failed, so the client could make a third call. | The proxy passes it. |

`TestBranchesThatHaveLeftAHostOutliveIt` had once taken a minute. Of over 70 runs, one took 149 s and the rest 13 to 29. The slow one was the first, which builds the program:
the package's shared cluster has the one with fault points, and this test needs the plain one. That fits one slow run in a series, but the earlier run's logs were not kept.
