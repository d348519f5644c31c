# Cuts of many long tails took a node past its memory

**Showed.** Of 600 snapshots at once, each of a fork with 4,000 versions in its tail, nearly all got 503. The node took 1,100 MiB of a budget of 500, and another fork's put waited 40 s.

**Found by.** An independent test (a model's).

**Cause.** Each cut proposed a settle, which is a few bytes and thousands of writes. Nothing paced those, and a copy applied all that was committed as one batch, also when it replayed its log.

**Fix.** A batch ends at 2 MiB of writes. A shard's leader admits 4,096 versions' worth of settles at a time. A cut that finds no room leaves the tail to its first reader, and a reset or a merge waits for room outside the log.

**Left.** All 600 now succeed, and the put does not wait. But in one whole run of CI the node took 633 MiB, where the case allows 625. So the case is still marked as open, though it mostly passes.

**Test.** `test/bugs/scale/C-cuts-of-many-forks-with-long-tails-take-a-node-far-past-its-memory`, `TestABatchOfSmallCommandsEndsAtTheSizeOfTheirWrites` and `TestACutDoesNotWaitToSettleAndItsFirstReaderDoesThat`.

**Cost.** A reset of a fork whose tail has over 256 versions, or a merge into one, takes one more entry of the log.
