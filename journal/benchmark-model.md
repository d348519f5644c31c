# Checking every read while main moves

## The problem

The headline figure, rollouts an hour for each core, counts only rollouts whose every answer is right, so the benchmark must know what each
branch holds. That is easy for a branch's own writes and hard for what it inherits: writers change main
2,000 rows a second, merges land in it, a fork shows main at *some* instant between request and reply,
and the writers may run on other machines. The checker must also stay small with 20,000 rollouts live.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Keep a copy of the data for each branch | 2 GB of files and objects at the reference size, before any branch. |
| Pause the writers around each fork | It removes the very race that a cut must survive. |
| Let writers touch only keys that rollouts never read | Main's history would never be read, and that is where a fork's reads are slowest and most likely to be wrong. |
| Log every write to main, and search the log for the fork's instant | The log grows without end in a soak, and several driving machines would have to share it. |
| Make main a function of a few counters | Chosen. |

## How it works

A value is a function of seed, key and revision, so a branch's state is a small map of revisions over a
cut of main. Main changes only along *tracks*, each of which owns some keys and keeps its progress in one row,
written in the same transaction as its data. A fork reads those rows once, and then knows every key.

A writer's keys must be Zipf, yet "when was this key last written, as of step n?" must be arithmetic. Step n goes
to octave n mod B of the writer's keys, and to the next key within that octave. Each octave then gets an equal
share of the writes, which is Zipf with exponent 1, and each key recurs with a fixed period.

Files and objects have no transaction to share with the counter. A writer goes rows, file, object in turn, so
for a given counter a fork can be in only three states. The checker tries those that fall between the request
and the reply. If none fits, the cut was not exact across the stores. That check came free with the design.

## The price

A merged rollout writes a *lane*, keys that only it may change, instead of Zipf keys. With Zipf keys and a busy
main nearly every merge would be refused on the hottest rows, and the benchmark would time refusals. So it does not
exercise conflicts; the merge tests and the property test do.

Rows with generated keys that reach main belong to one customer whose orders nobody lists, since no other
process can know their ids.

## Measured

On plain stores the driver spent 494 ms of CPU for each rollout of 2,300 operations, with other work on the
machine. Its profile showed system calls (20%), the collector (17%) and the AWS SDK (12%, for 150 of the
operations); generating and comparing values did not appear among the leaders. The heap is a few megabytes, so the
collector ran constantly: `tine bench` now lets it grow fivefold between collections.

## What it found

No wrong answer, in its first run or in 2,000 rollouts at once. It found two faults of scale.

- **Hot files were never cached.** Files written in one batch share a blob, and only small blobs were cached. One node
  allocated 24 GB decoding messages while it served 3.3 GB of contents, and spent 30% of its time collecting. The first
  guess, queueing on the one connection to each file server, was never confirmed. Small extents of large blobs are now cached.
- **A burst of discards was quadratic.** Each discard walked every unfenced branch, and woke on every manifest entry.
  When 20,032 rollouts ended together, 19,994 calls failed after 30 seconds of retries. Discards on one node now share
  a wait, and the Go client holds at most 256 connections to a node. With both changes, 21,228 discards all returned,
  the slowest in 4.9 s, on a machine with a load average of 230.
