# Young blobs' contents, outside Pebble

The annex has since been [replaced by places in the log](contents-in-the-log.md).

## The problem

[A profile](where-the-cpu-goes.md) of the fair rollout put 28% of the nodes in Pebble's flushes and compactions, half of it in Snappy. Nearly all the bytes were [young blobs](young-blobs.md), which never change and mostly die within minutes.

## Options

| | |
|---|---|
| No compression | Not built. The versions need it, and the rewriting would stay. |
| Pebble's value separation | Removed earlier, as experimental |
| A second Pebble, with keys in order of time | Not built. Deletions overlap the old tables, which are then rewritten. |
| A log of values, in segments | Not built. One rollout in 70 lives on and would keep every segment, so values must be moved, behind the back of the state machine. |
| **Pages of plain files, freed by a sweep** | Built. Nothing moves, nothing fragments, and no index is kept but Pebble's own. |

The state machines do not know of it. They set and get the same values, and snapshots and backups carry those. A copy that a snapshot or a backup has filled keeps them in Pebble, as before, until they die.

Two orders matter. Pebble makes no table until the annex is synced, so a state that outlives a crash points only to durable pages. And a sweep frees a page only after a flush, and after every earlier reader has finished.
So a long backup holds pages, as it already held Pebble's tables.

`TestAnnexedValuesOutlastSweepsAndLostPower` sweeps without pause beside random writes, old readers and losses of power.

## What it gains

Two clusters ran side by side, each on its own stores, with ten million attached rows. Two of one build differed by under 1%. The machine had 32 cores and a load of 200 to 300 from other work.

```sh
tine bench --fair --mount --rows 10000000 --files 100000 --objects 100000 --rate 14000 --burst 16 --think 1s --main-rate 400 --merge-every 0 --rollouts N
```

| For a rollout: without, with | Nodes, CPU ms | Written by the nodes, MiB |
|---|---|---|
| 160 rollouts, in which two merges failed on each side, on a database of an outdated build | 926, 860 | 27.7, 25.7 |
| 160 | 936, 867 | 28.2, 26.4 |
| 512, with the sides swapped | 863, 725 | 33.7, 26.1 |

The gain grows with what is held, since Pebble's rewriting did. The full size, with 1,000 live, was not run again.

The bytes written hardly fell, which was a surprise. By reading, most are the log's: its journal pads with zeros, and its own Pebble flushes and compacts the same entries.
In a profile, flushes and compactions went from 14% of the nodes to 6%, and the annex took 1.5%. The next step is a log whose entries stay in the journal.

## What a second reader found

| Fault | Now |
|---|---|
| A node that was started with too few `shards` took the other shards' pages for free, and deleted their files before it refused to start. Acknowledged contents were lost. | The annex is loaded only once the disk's name, format and groups have been checked. |
| A damaged page raised a panic in a client's goroutine, which contains it. The node lived on and failed those reads. | The node exits, and the other copies answer. |
| The directory's format had not been raised, although 0.5.0 cannot read a pointer. | It is 3. |
| The log that is kept for a joining node went by the size of Pebble's tables alone. | It counts the shard's pages too. |

Objects in the annex were whole after killing all nodes, refilling one, and a backup and restore. `tine dev` holds no young blobs without `--young-bytes`, so most tests never reach the annex.
