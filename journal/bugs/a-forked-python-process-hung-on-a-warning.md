# A forked Python process hung on a warning

**How it showed.** `test/python` ran into its 20 minutes once, and printed only Go's stacks.

**Found by.** The cluster's log and WAL placed the hang among three tests. Then 15,000 forks in loops did not hang, which wrongly turned suspicion to a lock on main.
The loops had hidden it: it needs warnings on, and the *first* warning of a process. New processes under `unittest` hung within a minute, and `faulthandler` gave the stack.

**Cause.** An `AsyncClient` that was never closed lost its last reference on a worker thread, just after its call had returned. Its idle socket raised a `ResourceWarning` there, which imports `tracemalloc`.
The main thread forked meanwhile. The child inherited that module's lock, held by a thread that it lacked, and waited for it at its own first warning.

**Fix.** A client that is dropped closes its idle connections. The test of the wheel now aborts a command that hangs, so that each Python process prints its stacks, and CI ends with a list of what failed.

**Test.** `test_a_dropped_client_closes_its_own`. `test_a_forked_process_can_use_asyncio` is unchanged: it hung in 3 of 60 new processes before, and in none of 60 after.
