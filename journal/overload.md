# A node that has too much to do

## The problem

At 20,000 mounted rollouts, about one and a half times what seven machines could serve, 0.3.0 stopped finishing any after three minutes and did not recover.
Profiles of two nodes showed a circle.

1. Thousands of requests were ready to run. Go runs them in turn, so the loops that apply Raft's log, and the renewals of leases, waited behind them all.
2. Each read made a Pebble snapshot, under the lock that a commit needs. 29,000 goroutines on one leader were waiting for it to apply what it had committed.
3. Leases lapsed, so mounts asked for every path. Slow calls probed their doors, and a probe was a read. Clients then moved to other nodes, which forwarded to the same leader.
4. The caches' shares added up to nearly the collector's limit. With the stacks of all those goroutines, collecting took 55 to 68% of the CPU.

The first reading of the heap blamed 300 MB of blobs queued for the stand-ins. They were the blob cache, and a pool in which every buffer had grown to fit the largest message.

## What was done

| | Why this and not another |
|---|---|
| The file and S3 doors work on 384 requests at once, and the rest sleep in order. | Refusing would bring each back as a retry. The clients are closed loops, so the line is bounded by their number. |
| A seat is lost after 250 to 500 ms. | A plain semaphore deadlocks when writes that wait for a lease or a merge fill it. Giving the seat up at each such wait would need every layer to know, on other nodes too. |
| A branch with over four requests joins a second line. | Or one greedy branch's queue would be in front of everyone. |
| Probes, renewals and releases take no seat. Probes of a shard share one question. | If they are late, there is more work. |
| A group's readers share one snapshot until its next commit. | It is given up at each tick too, or an idle group would hold back all compactions. |
| Raft's notices have a connection of their own. | They had shared a lock and a buffer with forwarded calls. |
| The caches shrink, to an eighth at most, while the heap has less than 1.7 times what is live to grow into. | The first version compared what is live with the limit, and missed that stacks and the runtime's own memory take a third of a small one. |

For a while the collector's limit also rose when shrinking the caches was not enough. That broke the promise that a node stays within its budget, which a container enforces by killing it, and was taken out.

## Figures

Three nodes pinned to three cores, with budgets of 400 MB, under `tine bench --mount --rollouts 4096 --live 4096 --think 2s`, on 100,000 rows and 30,000 files and objects.
One run of each, side by side, at a load of about 70. The second has the first version of the caches' rule.

| Second | 30 | 45 | 60 | 75 | 90 |
|---|---|---|---|---|---|
| Before: file commits a second | 148 | 54 | 5 | 5 | 3 |
| Before: `stat` calls a second | 4,040 | 6,570 | 7,200 | 8,670 | 8,420 |
| Before: goroutines | 35,000 | 49,000 | 53,000 | 64,000 | 65,000 |
| `6c4a2ed`: file commits a second | 311 | 151 | 154 | 128 | 95 |
| `6c4a2ed`: `stat` calls a second | 946 | 432 | 138 | 411 | 449 |
| `6c4a2ed`: goroutines | 16,000 | 19,000 | 19,000 | 18,000 | |

So work goes on, but at under half of its first rate: collecting took half of the CPU, since 4,096 rollouts' connections leave little of such a budget. Leadership still moved six times.
At `69cfbb9` the same run, on cores shared at a load of 200, made 148, 139, 63, 74 and 15 commits a second, with up to 21,000 goroutines and nodes of under 325 MB. When it was
interrupted, discards timed out. With no run of the old code beside it, it does not show how much of that decline was the machine's.

The SQL door's sessions take no seat. Only the pool of backends bounds them.
