# Young blobs' contents, outside Pebble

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
