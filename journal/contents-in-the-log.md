# Young blobs stay where the log wrote them

## The problem

A node wrote each [young blob](young-blobs.md) three times: to the log's journal, to the tables of the log's Pebble, and to [the annex](annex.md). The last two went through the page cache, and were synced tens of megabytes at a time
on the disk that every fork's commit also waits for. On the way a blob was copied about 14 times, in CBOR inside protobuf. So young blobs cost the nodes about as much as they saved the stand-ins, and tests ran without them.

## Options

| | |
|---|---|
| Contents beside Raft, in a store with its own replication | Not built. An entry could then be committed on a copy that lacks its contents, and snapshots would need a second protocol. |
| The log writes straight into the annex's pages | Not built. Two syncs for each batch, and scattered writes. |
| The state points into the journal, and survivors are copied forward | Not built. Pointers would change behind the state machine's back, as [the annex's entry](annex.md) says. |
| **The state points into the journal, and holes are punched between survivors** | Built. No pointer ever changes. |

A large command is a record of its own in the journal, and the log's Pebble has its place. A commit's contents follow its fields as they are. When a command sets a bulky key to a slice of itself, the state gets the place of that slice.
The machines do not know. Snapshots and backups carry values, which the receiver keeps in Pebble until they die.

The annex needed Pebble to wait for its sync before each flush. That has gone, since Raft applies only what the node has stored. The sweep is the annex's: mark what the log and the state point to, wait for earlier readers, flush, and free.
A file of 32 MiB goes whole if nothing in it lives. Holes are made, emptiest file first, only while the files take over twice what lives, and 128 MiB more. So a rollout that dies with its neighbours costs no call at all.

## What it costs

| | |
|---|---|
| The journal is written around the page cache, so a read goes to the disk | The door that takes a write caches it. A snapshot reads 16 values at once, and a start reads the last four files in one pass. Neither was timed on a slow disk. |
| Readahead could keep zeros that a direct write then replaces | The file that is being written is read directly too. |
| The state now depends on the log's directory | A node whose state points into a missing file refuses to start. It does not empty itself, since the same mistake may have been made on every node. |
| On a file system with no holes, one survivor keeps its file for half an hour | Contents go to the store once a disk has under 2 GiB free, as before. |

At its first start a node moves what 0.6.1 left in the annex into Pebble. The case `A-an-upgrade-from-0-6-1-loses-the-contents-that-a-node-held` does that after a kill, with one blob that is only in the old log.

`TestBulkyValuesOutlastSweepsAndLostPower` sweeps three nodes without pause, beside random writes, old readers, cuts of the log, losses of power and a wiped disk. Its disks turn holes into zeros.
The checker writes too little to fill a file, so `--plant small-logs` makes files and logs 256 times smaller.

## A wrong guess

With so few keys left, compactions seemed sure to vanish. At 100,000 rollouts an hour they took 16 ms a rollout, and flushes 1.6. Contents now fill the log, so it is cut once a second, and each cut forces a flush.
Each flush has a few of main's keys, and Pebble's defaults merge every second one into a level of up to 64 MiB.

A model on Pebble alone had 900 rollouts' keys, main's writes and 100 reads of main for each. These are CPU ms for a rollout on three copies, with the inserts and about 4 of reads, one run each.

| Base level, MiB; `L0CompactionThreshold`; rollouts to a flush | 200,000 names in main | 2 million |
|---|---|---|
| 64; 4; 30, as it was | 33.0 | 40.9 |
| 8; 4; 30 | 18.2 | |
| 2; 4; 30 | 24.9 | |
| 64; 16; 30 | 16.8 | |
| 64; 4; 90, which needs 100 MB more of heap | 17.5 | |
| 8; 12; 30 | 17.0 | 26.8 |
| **16; 12; 30** | **11.9** | **19.8** |

Reads cost 0.6 ms more, and loading main cost the same.

The first trial of this design alone also made the nodes dearer, 205 ms against 163. Contents were then still inside their command's CBOR, so they were copies and not slices, and went into Pebble.

[The tail's entry](the-tail.md#what-it-gains) has the figures.
