# One rollout's CPU limit killed every other mount

**How it showed.** A rollout under `ulimit -t 2` was the first to mount, and ended normally. The shared mount process was killed once it had used two seconds, with other branches' unsent files.

**Found by.** The tester of the clients and connectors.

**Cause.** The process inherited its first caller's limits, and callers were told apart only by namespace and control group.

**Fix.** It raises its soft limits on CPU, memory and file size to the hard ones. A caller with a hard limit on CPU or memory gets a process of its own, and callers with different hard limits on file size do not share one.

**Test.** `test/bugs/files/A-one-rollouts-cpu-limit-kills-every-other-mount`.

**Cost.** A mount process for each such caller.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. Under hard limits on CPU and memory, a local mount, its sync and its unmount worked.
