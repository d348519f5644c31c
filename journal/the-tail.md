# A fork's writes, which nobody applies

## The problem

A standard rollout makes 150 changes to files and objects, and 69 rollouts in 70 are discarded. Yet each change was applied on three copies as if it were for ever: a version, a count of references, a change, a request's id.
Each was later read and deleted again, and left a suspect to be probed twice, shed and struck off. [The test of counts](rollout-counts.md) showed 6,013 key writes and 1,679 reads for a rollout.
In a profile at 100,000 rollouts an hour, applying, sweeping, flushing and reclaim took 53 ms of the nodes, and storing and deleting blobs took the stand-ins 25 more.

## Options

| | |
|---|---|
| A log for each fork beside Raft, with the leader's memory as its index | A prototype, for cost alone, saved 95 to 110 ms. It needs a recovery, a snapshot, a backup and a rule for old disks of its own, and a new leader must replay thousands of tails within 3 s. Not built. |
| Tails in every copy's memory, written to Pebble when the log is cut | With contents in it the log is cut about once a second, and a real rollout lasts minutes. So nearly every commit would be written anyway. Not built. |
| The leader decides, and copies keep what it says without decoding it | It saves the followers their decoding, which is now about 2 ms a rollout. But the leader's memory would decide what the log means, across changes of leader. Not built. |
| **Every copy checks the commit as before, and keeps it as one key** | Built. |

In the last, a tail is ordinary state. So failover, snapshots, cuts of the log, old and empty disks, moves of shards and backups have no new code, and a new leader has nothing to replay.
Its price is three key writes a commit on each copy: the record, the contents and the branch.

## What settles it

The first plan had every other reader settle a tail. That is needless: a read of the present is a scan of the records since the reader's version. What does need one is a **reference**. A tail's blobs are not counted, and go with it.
Another branch can copy a reference only from a read at a cut, so the shard refuses such a read while the cut sees any of the tail. `Cut` settles beside its call to PostgreSQL, and so that refusal is only a guard.

| | Why |
|---|---|
| A cut, and so a fork of it, a snapshot, a diff or a merge from it | References |
| A merge into it | It is revealed on top of the head |
| A reset or rebase | Its requests' ids must outlast it |
| 1,024 commits, 4,096 versions, 2 MiB of records or 32 MiB of churn | They bound the pause of a settle and the cost of a search. The branch then has no other tail. |
| Half an hour | Its contents are due to move to the store |
| A commit that makes over 256 KiB garbage, or belongs to a multipart upload | See below |
| An upload that the shard has seen before | Only the counts can say whether it is still there |

A settle replays the commits at their own versions, since caches and merges know versions by those. Sweeps may have passed them, so it does their part too.
A commit is deferred only if it says so, and earlier releases' commands do not. Otherwise two copies that replayed different lengths of an old log would differ.

Ids of requests are found by searching the records' bytes, behind the branch's Bloom filter, and become keys at a settle. So a repeat is known before, during and after one.

## What went wrong

- **Garbage waited.** At first only what a tail wrote was bounded. Deleting a settled file of 10 GB would have left it in the store for half an hour. Two existing tests failed on that, of aborted uploads and of a replaced file. They were kept, and the door now says what a commit frees.
- **Ranges.** Pebble sorts a memtable's range deletions again after each new one. Forks that write one file each would put thousands into one memtable. That was found by reading, and tails of under 32 commits go key by key.
- **The checker missed two of four planted bugs**, as it was. No scenario wrote after its last merge, and a kill seldom falls between a commit and its reply. It now has both.

## Tests

`TestTailsChangeNoAnswer` gives the same random commands to a shard with tails and one without. It compares every result and read, and at the end every key. 300 seeds agreed.
They differ in one way: a tail accepts an upload again that it still holds, where the other says that it has expired. `TINE_SLOW_PATHS=tail` turns tails off.

| Planted | The checker |
|---|---|
| `chain-skips-tail`: a commit is not checked against the tail | A lost append, in 15 s |
| `requests-skip-tail`: a repeat is not recognised | Nothing in 75 s of kills. With the new fault `commit-point`, a doubled append in a minute. |
| `drop-settled-contents`: a drop takes what was merged | Nothing in 75 s. With writes after a merge, and kills to empty the caches, a lost object in 98 s. |
| `sweep-live-bulk`: the journal's sweep ignores the state | A node's exit, in 10 s |

`chaos run --episodes 3 --duration 200s --plant small-logs --seed 52 --gap 2s --longest-fault 6s` met 28 faults and found no violation. That was before commits and entries had their plain layouts.

By hand, on three nodes with real disks, 30 forks held 900 MB in tails. A fork's worst write took 1.9 s while its leader was stopped. Two nodes in turn lost their disks, and were refilled in 3 and 5 s.
After a restart of all, every file was right. After the discards, the node that was never refilled kept 380 MB for the 60 MB that lived.

## What it gains

Rollouts of only their 150 writes, by the Go client. Four clusters ran side by side on four cores, once, with 128 rollouts each at 18,000 an hour. The clients took 50 ms in each. Batches were small, which overstates all four.

| Each row adds to the last | Nodes, CPU ms | Fork's p99, ms |
|---|---|---|
| 0.6.1's young blobs | 182 | 305 |
| [Contents stay in the log](contents-in-the-log.md), and follow their command | 152 | 60 |
| The tail | 134 | 56 |
| Plain layouts for commits and entries; fewer compactions | 123 | 102 |

Against 0.6.1 with no young blobs, as the main number was taken, a pair gave the nodes 115 and 119 ms, and the stand-ins 39 and 6. That was before the last row. So the tail pays for the contents, and the stores' share is the gain.

| [Counts](rollout-counts.md) for a rollout | Before | After |
|---|---|---|
| Keys written; read | 6,013; 1,679 | 1,718; 109 |
| Entries applied | 528 | 504 |
| The nodes' allocations, MB | 39 | 24, with others' gains |

**Fork's p99.** The prototype with Raft entries missed it, and so does the first row above. The likely cause is that contents went through the page cache and were synced in bulk, on the disk where a fork's commit waits.
Removing that mended it in this run. It was not traced, and the other rows' figures are the noise of crowded cores.

## What is left

A profile at 100,000 rollouts an hour on 32 cores, before the last row, gave the nodes these ms for a rollout. The floor for all files and objects is 60 to 110.

| | ms | What stands in the way |
|---|---|---|
| The file door's commits | 17 | A transaction for each: 3 ms look in main for names that are new, and 2.5 copy and cache the contents |
| Applying | 20 | Three copies each decode, check and insert three keys. The last row takes off an estimated 3. One key for record and contents would save about 3 more. |
| Compactions and flushes | 18 | [Mended since](contents-in-the-log.md#a-wrong-guess), by a model, to about a quarter |
| The log; receiving; sending | 8; 9; 2 | Mostly system calls |

Contents are still copied about nine times on their way to three disks: `raft` clones each entry, and calls copy their bodies. A copy of all of a rollout's costs under half a millisecond, by estimate.

**Not built.** One call for a branch's view, lease and claim, and a discard in one command. A rollout has about 18 entries besides its writes, with its share of its group's, and discards already share theirs. The lease and the claim come from different clients.
A local mount's packs still go to the store. A rollout that is diffed, reset or cut at each turn settles all that it writes, and so pays what it did, and a little more.
