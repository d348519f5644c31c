# From a fork to its first writes

## The problem

A group of 32 rollouts is ready when each has mounted, connected, and read and written each store. The slowest group of a run decides whether a rate holds.

## Where the time goes

Each step was timed in the benchmark's client, at 70,000 rollouts an hour. One run of 384 at `c402b48`, on a 32-core machine at a load of 80 to 90 from other work.

| ms | Fork | Mount | Connect | Row read | Row write | File read | File write | Get | Put | Ready |
|---|---|---|---|---|---|---|---|---|---|---|
| p50 | 16 | 34 | 7 | 4 | 12 | 13 | 14 | 3 | 8 | 121 |
| p99 | 33 | 79 | 20 | 19 | 41 | 49 | 52 | 21 | 28 | 195 |

No step stalls. They are some forty crossings in a row, and all 32 make each at once. The benchmark's own clients take 400 ms of CPU for a rollout, so at 100,000 an hour
they and the servers need nearly the whole of such a machine.

## Kept

None of these could be measured apart on that machine.

- **Processors before the crowd.** A node measured its load every 40 ms, and then doubled its processors. Now three branches opened within 40 ms bring six more at once, for 160 ms,
  and that work is not taken for a lasting load. The price is that the scheduler's share of a node rose from about 6% to 9%.
- **A new cut is loaded from its shard's leader**, unless the node's own copy has reached it. A follower applies twice a second, so the first read had waited for up to half a second's commands.
- **A shard knows a new branch without looking.** Its first command had cost each copy a lookup and a cursor.

## Tried and dropped

| | Result |
|---|---|
| Slices of 0.3 ms from the kernel's scheduler (`sched_setattr`) for nodes and stand-ins | Side by side at a load of 150 to 180, twice: ready p50 504 and 297 ms against 446 and 315, and 3 to 5% more CPU. |
| Each node pinned to four cores | 797 µs for a write against 818. |

Both were set from outside, so there is no code to keep.

## The burst

In `tine bench forks --ready --mount` a fork costs the nodes 7.5 to 9 ms on that machine, and no part of it is large.

| Share of the nodes | |
|---|---|
| 13% | SCRAM's 4,096 iterations, which the client repeats |
| 13% | The rest of the SQL door |
| 13% | HTTP: the fork, a get and a put |
| 9% | The file door |
| 9% | Applying the fork, the lease, the claim on the rows and two commits, three times each |
| 10% | Raft's messages and log |
| 9% | Go's scheduler |

At 1,640 a second, servers and clients together need more than 32 cores, so the target cannot be met on one such machine until a fork costs about half as much. It was missed, and is no nearer.
Two things would remove whole steps, and were not built. A password sent under TLS in SCRAM's place would save 2 ms of about 22, but changes what clients can insist on.
A claim on the rows made at login would overlap the first read, but costs a commit for every session that never writes.
