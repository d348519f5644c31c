# A mount's large buffers were made again

**Showed.** `TestOneRolloutsCounts` failed in CI: the mount process allocated 4.23 MB for a rollout, where 2.5 is usual.

**Found by.** CI. It was not reproduced, so the cause is inferred.

**Cause.** Requests are read into buffers of 1 MB from a `sync.Pool`. A pool keeps one for each processor, and drops them at a collection or when `GOMAXPROCS` changes. A few lost buffers make up the difference.

**Fix.** Eight are kept in a channel, and only the rest are pooled (`kernel/buffers.go`). The bound is unchanged.

**Test.** `TestOneRolloutsCounts`.

**Cost.** A mount process keeps up to 8 MB that it could have given back.
