# Groups never settled while one node trailed

**Found by** an independent test (a model's), which traced a `cluster wait` that said "groups are still moving" for minutes.

**How it showed.** With forks writing and one node a steady 250 ms behind, no group was handed to that node, and none of its learners got a vote. All settled two seconds after the writers stopped.

**Cause.** A copy counted as caught up only if it had the commit index of the last tick. Under steady writes, one that is late by more than a tick never has.

**Fix.** It must have the index of five ticks ago. Raft makes up the rest before a hand-over, and gives up after an election's time.

**Cost.** A hand-over to such a copy holds the group's writes for as long as the copy trails, which is at most five ticks.

**Test.** `core/C-groups-never-settle-while-forks-write-if-one-node-is-a-little-behind`.
