# Letting small writes travel together

## The problem

At 0.2.0 a standard rollout cost the nodes about 300 ms outside the SQL door, and the stand-ins 95. The goal was half of that, with the same
durability. It was missed: the gain was about a sixth in rollouts on a crowded machine, and about 30% for writes alone.

A profile of all nine processes, kernel included, had no peak. Of the samples outside SQL, roughly:

| | Share |
|---|---|
| Storing blobs, on both sides | 20% |
| Go's scheduler and monitor thread | 17% |
| Raft's loop, messages and journal | 13% |
| Applying commands, on three nodes | 10% |
| Reading blobs, on both sides | 7% |
| The S3 door's HTTP and signatures | 5% |
| The collector | 3% |

Everything ran cold. Decoding one file request took about 20 µs. A write is twelve messages and five syncs, and writers that think between
calls seldom share one: at 35,000 rollouts an hour a node's writes come 2 ms apart, over two stores and two shards.

## Method

Every figure is from one 32-core virtual machine at a load of 70 to 270 from other work. The variants of a row ran side by side, once, each with its own
`tine dev`, so figures compare only within a row or table. **A crowded machine batches by itself, and wakes few idle cores,** so an idle one may differ either way. Tails and a calm fork's time could not be measured.

- *Rollouts:* `tine bench --rows 50000 --files 30000 --objects 30000 --mount --rate 35000 --burst 32 --live 4096 --think 500ms`, with 64 or 128 rollouts
  and a quarter or a half of main's usual writes. The nodes' figure includes the SQL door, which was about a quarter of it.
- *Writes:* 120 forks each wrote 120 times 10 kB, two files to one object, a mean of 80 ms apart. Those are the writes of 36,000 rollouts an hour.

| For one write | Nodes, µs | Stand-ins, µs | Stand-ins' socket and file writes | Their sleeps | p50, ms |
|---|---|---|---|---|---|
| Before | 1,126 | 423 | 1.46 | 3.8 | 21 |
| Turns, huge pages and the small things below | 959 | 418 | 1.54 | 3.9 | 16 |
| And the beat (`edd7c11`) | 872 | 340 | 1.00 | 3.2 | 25 |
| **And logs lengthened ahead** (`3e61c51`) | **810** | **284** | 0.96 | 2.3 | 24 |

With 240 writers the four clusters saturated the machine (p50 160 ms). The nodes then took 726, 692, 695 and 669 µs, and the stand-ins 230, 217, 207 and 160.

| For one rollout, ms | Nodes | Stand-ins | PostgreSQL, unchanged |
|---|---|---|---|
| Before, and all but the lengthened logs, at a load of 100 | 559, 478 | 136, 121 | 787, 786 |
| Before, and all, at a load of 145 to 270 | 617, 539 | 153, 130 | 897, 892 |

These rollouts ran at a quarter of the rate asked for, or less, where the beat finds little company.

## Kept

**Turns.** Each Raft group had a goroutine that sent its own messages and woke the log. Now whoever brings news (a connection's reader, the log, the
clock) runs all the groups concerned, and then flushes once. A node's shards also follow one favourite, so one follower syncs for them all.
One loop for every group would have been simpler, but installing a snapshot would then stop all heartbeats. So slow chores stay with each group's goroutine.

**The beat.** On a busy node, forks' blobs leave every 8 ms, for the same two stand-ins, and their commits 4 ms later. This buys CPU with latency, about 8 ms a write, so it is limited:

- Nobody waits unless the writer changed eight times in 128 ms. A lone client never does.
- Main never waits, nor a branch in its first 250 ms of writing, which is when a sandbox's readiness is timed.
- A branch waits at most a sixteenth of its time at each of the two steps, after 125 ms of credit. So `tar` on a busy node loses an eighth at most, where an unconditional beat would triple its time.

[An earlier pause of 3 ms](durable-appends.md) gained nothing, because it was tried on writers that never rest. In the slowed rollouts, the beat alone
took the nodes from 456 to 438 ms and the stand-ins from 116 to 112.

**Huge pages.** The kernel gave them only on request, and Go does not ask. Collapsing a running cluster's memory and code from outside took the nodes from 588 to 540 ms
and the stand-ins from 136 to 123, while PostgreSQL, left alone, moved by 1%. The servers now ask for themselves, and pay about 1% for it while their heaps grow.
A node with a budget under about 1.5 GiB does not, since they make idle memory resident.
[The first try](rollout-cpu.md#built-and-dropped) had timed a pointer chase in a loop, which never starts cold.

**Logs lengthened ahead.** The write that adds zeros passed the file's end, so it blocked a thread. Each one reset Go's monitor thread to polling every 20 µs.
The file is now lengthened 4 MiB at a time, and the zeros go through the queue.

**The benchmark's mounts all used one node.** It gave each of them main's doors in main's order, to keep them in one process, so two file commits in three were
forwarded. `tine mount` never did that. The doors' own counters showed it: 6,508 commits on one node, and 207 and 157 on the others. This is part of the gain in rollouts, and none of that in writes.

**Small things,** not measured apart:

- A task that waited for a detach was woken by each of main's writes, and asked the leader each time. It polls.
- A run of commands reaches Pebble sorted, each key once. Followers apply twice a second, not ten times.
- A leader remembers the head that it last wrote, so a commit's reply and a renewed promise need no look at the state.
- A small file inside a large blob is read as whole frames of 64 KiB. Those buffers are recycled, and a stand-in reads cached ones with calls that cannot block.

## Tried and dropped

| Variant | Nodes | Stand-ins | Why not |
|---|---|---|---|
| As kept, for one write, µs, two runs | 751, 910 | 270, 328 | |
| A beat of 16 ms, for up to a sixth of a branch's time | 676, 838 | 234, 288 | 5 ms more on each write's median, and bulk writers could lose a third |
| `GOGC=300` | 706, 865 | 285, 304 | 5% while the heap is small; a node with full caches would grow to its limit |
| A memtable of 8 MiB | 739, 884 | 248, 316 | Within the noise: the stand-ins, which have none, moved as much |
| A profile-guided build, for a rollout, ms | 550 against 560 | 154 against 155 | PostgreSQL moved as much, and the build took ten minutes of CPU |

Each is a changed constant or flag, so none was committed.

## Not built

- **Small contents in the commit.** It removes six messages and three syncs, but sends every byte through three journals, three logs and three state stores. From the profile, that
  would save about 250 µs a write, or 9% of what remains. Merges, backup and reclaim would each need a second kind of blob, and the user's bucket would not hold what was acknowledged.
- **Followers that never apply a short-lived branch.** Its commands also move the shard's usage, references and horizon, so copies would no longer be equal.
- **Dropping a branch as one range.** Each version releases a blob, so each must be read anyway. The sweep was 1 to 2%.
- **A cheaper protocol for the S3 stand-in** would save about 5%, by no longer standing in for S3.

## What recent checks cost

| Check | Cost |
|---|---|
| Two reads of the marker for each put to a directory | 11 µs each, beside a put of 1.7 ms |
| The S3 door's list of allowed headers and parameters | 1.4% of that door |
| Probing the stores for a node's fitness | Under 0.1% of a node |

## Listings of a fork

A fork's listing walked every key that main had added under the prefix since. Keys do not sort by age, so skipping them needs a summary of each range's oldest
version, which is a new stored format. Instead a node remembers each run of 256 or more keys in which a cut showed nothing. That can never become false.
The first listing at each cut, on each node, still walks them.

## A longer beat, after all

A beat of 16 ms had been dropped because a bulk writer could lose a third of its time. The fault was in the allowance, which a writer without pause used to the full for ever.
Now one that runs out does not wait at all for six seconds. So the allowance could double, and a long job loses under an eighth as before. A short one can lose 0.7 s, where it lost about 0.3.

300 forks wrote 12 kB, two files to one object, 3,000 times a second in all. The two clusters of each run worked side by side, at a load of about 110.

| For one write, two runs | Nodes, µs | Stand-ins, µs | p50, ms |
|---|---|---|---|
| 8 ms | 961, 901 | 262, 257 | 13, 28 |
| **16 ms** (kept) | **831, 824** | **209, 211** | 20, 34 |

What is left of a write in the nodes: applying it three times, with Pebble's compactions, 30%; the file door 18%; the S3 door 17%; Raft's messages and log 10%; the scheduler 6%; sending blobs 5%.
Sending the version beside the blob, not after it, would save time and no CPU, and the version would then have to wait unseen for its blob.
