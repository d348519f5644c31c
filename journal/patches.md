# Many small edits to a large file

## The problem

A version of a file lists all its extents, and a commit encodes, replicates, stores and seals that list. Each edit in the middle of a file adds two. Runs of small
extents were stored again as one, but only beyond one extent for each 256 KiB of the file's size, since joining two edits meant copying whatever lay between them.
So a disk image or a database paid for its past: after 10,000 edits of 4 KiB to a sparse file of 8 GiB, a synced write took eleven times as long as the first.

## Options

Only the last was built. The first three were worked through on paper.

| | Cost of an edit | Why not |
|---|---|---|
| A tree of extent lists, in blobs | Logarithmic | A shard counts references from versions to blobs. It would have to count them from blobs to blobs too, across shards, and reclaim's proof would start again. |
| A record for each segment of a file | Constant | Merges, renames, copies and write-back all take a file to be one record. A reader could meet segments of two versions. |
| Each version as a difference from the last | Constant | A version could no longer be reclaimed by itself. |
| **Patches** | Grows with the bytes edited, by about two extents for each MiB | |

A patch is one blob that holds up to 1 MiB of edits to one extent, and where each belongs. An extent names its bed and its patch, and patches do not stack, so a version
still names every blob that it needs. The shard, reclaim and the clients did not change: a mount reads a patched extent as it does any other, and the door lays the patch over it.

The list is divided into windows that could each become one patch. When there are more than four extents to a window, the fullest are patched. That number trades the
length of the list against how often a patch is copied for the sake of a few edits.

## Figures

Writes of 4 KiB at random offsets through a mount. Each figure is the median and the mean, in ms, of 101 synced writes, after so many earlier ones. The four ran
at once, one run each, on 32 cores at a load of 65.

| Earlier edits | 0 | 1,000 | 10,000 | 20,000 | Making those 20,000, unsynced |
|---|---|---|---|---|---|
| 8 GiB, sparse, before | 5.2; 6.5 | 11; 13 | 56; 63 | 50; 58 | 67 s |
| With patches | 5.2; 6.5 | 5.8; 9.9 | 8.1; 13 | 14; 19 | 16 s |
| 512 MiB, dense, before | 12; 15 | 16; 23 | 19; 27 | 14; 18 | 61 s |
| With patches | 11; 13 | 14; 14 | 12; 14 | 8.9; 12 | 20 s |

On a quieter machine the sparse file's median went from 2.7 ms to 3.9 after 10,000 edits, and to 8.7 after 50,000.

## What fell short

The cost is not constant. It follows the data that the edits hold, as a dense file's follows its size. And a commit of a thousand scattered edits touches every window, so it
copies nearly every patch: 40,000 such edits took 78 s before four patches were made at once. Only layers that merge by size would avoid that, and those stack.

We had expected holes to come for free. A patched hole looks like data to a client, so `cp` of a sparse image would have read gigabytes of zeros. A mount now asks
the door where the patch's runs are.
