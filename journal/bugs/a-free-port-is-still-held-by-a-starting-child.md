# A free port was still held by a starting child

**How it showed.** `TestBurstsOfFaults` failed once, because a server could not listen on the port that it had just been given. After the first fix, that fix's own test failed in CI, in its first hundredth of a second.

**Found by.** A full run of the tests, and then CI.

**Cause.** A port was tried by listening on it. A child process that starts just then holds that socket until it has run its program. That this was what the first failure met is inferred.

**What failed.** The first fix held `syscall.ForkLock` during the try. But before a program's first child, Go clones once to see whether the kernel has pidfds, and takes no lock for that. Repeating the test inside one process could not show it. In 600 new processes on a busy machine it failed 49 times, always in the first 30 ms.

**Fix.** The try binds with `SO_REUSEADDR` and does not listen. A copy of such a socket keeps no server out, whoever holds it. The same test then passed in 600 new processes of 600.

**Test.** `TestAnAddressIsFreeWhileOtherProcessesStart`, and `TestAnAddressIsFreeWhileTheFirstProcessStarts`, which uses a new process for each try. It failed five runs of five with the first fix.

**Cost.** None.
