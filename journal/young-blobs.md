# What dies young never reaches the stores

## The problem

Each small write was a file or an object of its own, and 69 rollouts in 70 are discarded within minutes. Counted at the stores, a fair rollout made 364 requests that write or delete.
At 200,000 rollouts an hour the puts alone would cost about $33,000 a month, by list prices. [This had been turned down](sharing-writes.md#not-built) on stand-ins, which pack their writes and cost nothing.

## The design

A fork's small contents travel inside their commit, and are a key of its shard. The blob keeps one ID for life. After half an hour the shard's leader puts it in the store under that ID, and then lets it go.
So versions, merges, the count of references and the collector's two probes did not change, and snapshots, backups and power loss are Raft's affair as before.

| Question | Chosen | Why not the other |
|---|---|---|
| Contents in the version, or beside it? | Beside it, under a blob's ID | Every cached view and every merge would carry them. |
| Move them at a merge? | No, by age alone | The merge would wait for the store. What main soon overwrites never moves, and write-back gives the rest a real path within a second. |
| Pack what moves? | No | A pack needs a lasting map from IDs to places, and compaction. Only a rollout in 70 is left to save on. |
| A full shard | New contents go to the store | If the oldest made room, then under a load beyond the budget each blob would be held and then stored as well. |
| Who decides that? | The leader, before it proposes | A refusal by the state machine would come after the contents had filled three logs. |
| A copy that lags by 3 MiB | New contents go to the store | The log keeps 192 MiB for a follower. At 80 MB a second no snapshot would ever arrive in time. |

A deletion must know whether to ask the store. A mover first commits the last ID that it may put, and whatever is deleted up to that ID is deleted in the store too. A mover that wakes late, and puts what has been
collected, makes it a suspect again. If it dies just then, the audit finds the blob.

## Measurements

One machine of 32 cores, at a load of 50 to 500 from other work. Each run is 256 rollouts on 10,000 attached files and as many objects. Runs last minutes, so no blob grew old in them: by arithmetic, moves add 3 requests a rollout.

`scripts/bench-fair --real-latencies --main-rate 0`, with [lanes](lanes.md), once. The first two ran side by side, and the third later, so its times do not compare.

| For each rollout | A blob for each write | Young blobs | Packs across branches, each 25 ms (`fc389c13`) |
|---|---|---|---|
| Bucket: puts; keys deleted | 45.6; 46.8 | 1.5; 0.2 | 23.1; not built |
| Tree: creates, each with a sync; unlinks; renames | 90.6; 88.2; 2.7 | 2.0; 0.8; 2.7 | 29.3; not built; 2.7 |
| **All that write or delete** | **364** | **9** | **85**, and about 50 deletes |
| Median ms: a file's write; a put | 113; 214 | 67; 55 | 311; 453 |

Packs get fuller as the rate rises, and that run reached only 5,000 rollouts an hour. But each write would still wait for the store, and for its pack too, and one winner would keep a pack of others' garbage. So they lost.
Main's own writers are not spared: with them the 9 become 98, in a run so short that they made 16 writes for each rollout.

CPU, in ms for each rollout, without the added latencies. Each row's two ran side by side.

| | Nodes: without, with | SeaweedFS or stand-ins | All servers |
|---|---|---|---|
| Fair rollout, as first built | 576, 680 | 207, 101 | 1,806, 1,812 |
| Fair rollout, with value separation, [since removed](#a-second-reader) | 617, 598 | 215, 95 | 1,884, 1,742 |
| Again | 638, 579 | 227, 89 | 1,956, 1,708 |
| Standard rollout on stand-ins, without value separation | 336, 500 | 67, 29 | 871, 1,006 |
| The same, with it | 336, 424 | 67, 31 | 871, 920 |

So it stayed off where both stores are stand-ins, until [the tail](the-tail.md). Both checkers turned it on.

## The wrong guess

Keys that begin with the time seemed cheap for an LSM tree. But every flush also has all the groups' other keys, and so overlaps everything: compactions and flushes were 16% of the nodes, and the first version gained nothing.
Pebble alone, with 120,000 log-normal values of which 40,000 were live:

| | µs for a value | Write amplification |
|---|---|---|
| As it was | 161 | 4.9 |
| Uncompressed | 154 | 4.7 |
| Values of over 1 KiB in files of their own | 112 | 3.1 |
| Both | 109 | 3.1 |

Pebble calls that experimental. Over 400,000 values with 260 MB live, its files stayed between 345 and 455 MB. The Raft logs' store now also compacts an eighth as often, since most entries are cut before they need it.
That was not measured apart, and that store grows to about 110 MB.

What is left is that each byte is written three times on each node: to the journal, the log's tables and the state. The floor is once, which needs the state to point into the journal.

## With other features

| | What happens | Test |
|---|---|---|
| Fork, snapshot, reset, `--since`, revert, row hosts, DDL | They copy extents, or touch none. Any node reads a blob from its owner's shard. | `TestWhatDiesYoungNeverReachesTheStore`; the checkers |
| Merge | The contents stay in the source's shard, even once it is discarded. Until they move, main's reads of them need a copy of that shard. | `TestMergedContentsOutliveTheirBranchAndMoveToTheStore` |
| `--combine`, patches, parts of uploads, local mounts' packs | They write to the store, as before. | |
| Reclaim | As for any blob | `TestAMoveThatFailsOrIsLateLosesAndLeavesNothing` |
| Death, power loss, a lost disk | As for versions | `TestYoungContentsSurviveLostPowerAndEachDisk`, `TestContentsGoToTheStoreWhileACopyLags`, `TestShortRun` |
| Backup | The file has them. | `TestBackupAndRestore` |
| Write-back, detach | They read through the same call. | `TestAttachWorkDetach` |
| Upgrade | Earlier blobs are not young. | `test/upgrade` |

`make promises` with `--real --hosts 0 --seed 34 --minutes 4`, five kinds of work and 16 faults of nodes, found every promise held.
`chaos run --seed 34 --bucket --directory --duration 4m`, with power losses, kills, and full, empty and old disks, first reported a leak of one file. It was write-back's lock, `.tine/turns`, which the checker took for a blob.
With that left out of the count, 7,217 rollouts under 31 faults had no violation. Nor had two floods.

## A second reader

**Value separation is gone** (`01126de7` has it). Pebble 2.1.7 says of its experimental options "do not rely on them", and that it has no confidence yet in a default policy for this one.
Its source showed no fault in what Tine uses: snapshots, and the ingestion of plain tables. But it rewrites files only after five minutes, which no run under faults had lasted. And it moved every node's store to a format with no way back, young blobs or none.

That has a price. For 4 GB of writes of up to 250 KB, the three nodes took 204 s of CPU without it and 143 s with it, in one pair. By the table above, young blobs now save a fair rollout no CPU, and cost stand-ins 15%;
that was not measured again. They spare the stores as many requests as before, which is what they are for.

| Found | Now | Test |
|---|---|---|
| Nothing looked at the disks. With 600 MB each, forks' writes filled all three in seconds. No node could then serve, or move a blob out. | Contents go to the store while any copy has under 2 GiB free. The same load then met no error. | `TestContentsGoToTheStoreWhileAnyCopysDiskIsNearlyFull` |
| The protocol's name was still that of 0.5.0, so nothing kept the two releases apart. By reading, an earlier leader would drop a commit's contents, as a field that it does not know. | They refuse each other. | `TestEachReleaseHasItsOwnProtocol` |
| A batch of moves went on after a detach, which empties the store a second later. | No put begins once the node knows. One that takes over that second can still be left, as any upload can. | `TestAMoveStopsAtADetach` |

These held, on three nodes with a real directory and stand-ins for objects. The disks were in memory, and the machine's load was about 100. Every acknowledged write was read back.

| Run | Outcome |
|---|---|
| Blobs move after 10 s, with 35 merges, while nodes are killed, paused, and given empty and old disks | 9,672 right reads. The tree ended with 483 blobs for main's 483 files. |
| The same faults, with up to 1.4 GB held | 17,908 right reads. An empty node took 11 s more than a restart to get 1.3 GB. |
| 128 writers of 4.8 GB, with `young_bytes` at 2 GiB | The state took up to 2.9 GiB. A node's memory reached 2,004 MiB of its 2,048. |

An idle node keeps its dead blobs' space, since only writes bring compactions. The tests of files, objects and operating passed with young blobs forced on.
