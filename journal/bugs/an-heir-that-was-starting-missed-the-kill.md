# An heir that was still starting missed its process's death

**Showed.** Not in any run. A delay of 150 ms in each heir's start, under three tests that kill at random, hung none.

**Found by.** Reading those tests, whose processes often live for less time than an heir takes to start.

**Cause.** A killed process keeps its socket open while one of its notices waits in the kernel. The heir then learns of the death only by a signal, which it ignores until it has started. Neither would ever end.

**Fix.** Once it catches the signal, the heir looks whether the process has been killed already. It takes over under the same condition as before.

**Test.** `TestAKillIsNoticedThoughItsSignalWasLost`
