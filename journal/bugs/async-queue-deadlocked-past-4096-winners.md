# The async queue deadlocked past 4,096 winners

**How it showed.** With 4,200 calls of `AsyncQueue.land` at once, no check ended, and every other call of every `AsyncClient` in the process hung.

**Found by.** A tester of the clients.

**Cause.** Each landing held one of the 4,096 threads while it waited for its turn or its check. The checks' own calls waited for a thread behind them.

**Fix.** Landings have a pool of their own.

**Test.** `test/bugs/assorted/C-the-async-queue-deadlocks-past-4096-winners`. It cuts the pools to four threads, since 4,096 snapshots take over 20 s on a busy machine.

**Cost.** Up to 4,096 more threads. As before, a winner beyond that number has its snapshot taken only when a thread comes free.

**Tried afterwards.** Of twelve winners at once, with checks that run commands, one failed its check and one was cancelled. Main got exactly the other ten. The case passed, and 4,096 real winners were not tried.
