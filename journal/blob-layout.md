# How blobs are laid out

## The problem

A standard rollout writes 150 files and objects of about 8 KB, and 69 rollouts in 70 are discarded.
With three copies, that is 450 durable writes and nearly as many deletes, and their CPU counts in
rollouts per hour per core. The target allows 1.15 core-seconds for a whole rollout.

## The format

A blob is immutable, and its id holds its format version, creation time, owner and size. Ids sort
by age, so repair and the search for abandoned uploads list only a stretch of time. Each 64 KiB
frame ends in a CRC-32C of its bytes, the id and the frame's number: a ranged read checks only what
it fetches, and sound bytes from the wrong place fail too.

## A stand-in's disk

The first stand-ins used the directory driver: a file for each blob, with an fsync of the file and
one of its directory. Three layouts then ran `BenchmarkLife` in `internal/standin/pack`, which writes
log-normal blobs, deletes 69 in 70 and gets the space back. All three are in 1c168ae.

CPU in µs for one blob, two runs each, on ext4 in a shared 32-core virtual machine with a load of 5 to 13:

| | put, 1 writer | put, 64 writers | delete |
|---|---|---|---|
| A file each, 12,000 blobs | 659, 1,358 | 17,586, 20,273 | 70 to 117 |
| Pebble, 12,000 blobs | 308, 314 | 106, 102 | 8 to 28 |
| Segments, 12,000 blobs | 385, 304 | 86, 86 | 6 to 11 |
| Pebble, 150,000 blobs | | 123, 123 | 19, 27 |
| Segments, 150,000 blobs | | 60, 56 | 10, 8 |

Segments won. Pebble, uncompressed and without value separation, was close in the short run and
needs no format of ours. It cost twice as much in the long run, and the benchmark had to ask it for
a full compaction to free the space. Segments also confine damage: a bad byte costs one blob, which
a peer replaces. They cost an index in memory and a read of every segment at start.

Each segment has its own file of tombstones, removed with it, so tombstones never need collecting.
The first compaction looped for ever: a blob put twice in one segment was moved twice, which left
the new segment half dead. The seeded restart test found it.

## The surprise

The 18 ms for a file with 64 writers was not expected, and it matters beyond stand-ins, because the
production directory driver is the same code. The guess was that threads spin on the directory's
lock in the kernel. Letting one goroutine create at a time brought it to 1,848 and 1,727 µs. That
driver keeps a file for each blob, since many nodes share its directory and none owns a segment.

## Fewer fsyncs

With a lone writer the fsync is most of the cost, and writers that arrive at random seldom share
one. So while puts overlap, a disk starts its commits a fixed time apart. In closed loops this
showed little. With 200 writers that think for 100 ms, the CPU of the client and three servers was,
in µs a blob over two runs:

| Spacing | file | S3 |
|---|---|---|
| none | 1,059, 1,003 | 1,190, 1,607 |
| 2 ms | 866, 857 | 1,309, 1,157 |
| 4 ms | 720, 743 | 1,158, 1,177 |

2 ms was kept, although it took four closed-loop writers from 1.7 to 2.8 ms a put. 4 ms saves more
CPU, but a put can wait that long. A lone writer never waits.
