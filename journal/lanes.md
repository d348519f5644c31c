# The ceilings of real stores

## The problem

Blobs' names begin with the time, so all new ones went to one directory, or one range of keys. A client of a file server changes one name at a time in a directory. With 2.7 ms for each, a node created about 200 files a second,
and the whole cluster's reclaim unlinked 300, where 200,000 rollouts an hour need 4,900 of each. In the fair rollout at those latencies, a file's write took 840 ms at the median.

[Young blobs](young-blobs.md) now spare the stores most of that. But contents overflow to them when a shard is full or a node is down, so the ceilings still matter.

## Options

| Option | Outcome |
|---|---|
| Drop the mutex around creating | The kernel's lock on the directory is the same queue. |
| Choose a directory by the branch | Main and each bulk writer would keep a queue of their own, and one shard's branches would share few directories. |
| Lanes below the time | Each new stretch of time makes all its directories in one parent, in turn. |
| **Lanes above the time, by the ID's random bits** | Chosen. A listing merges them. |
| Look in the new place, and then in the old | Two requests for each old blob, and two deletes for all. So the ID says which layout it has. |

A tree has 64 lanes. A bucket has 8, since each costs a request in every listing. For the same reason recent uploads are listed every 15 s, and no longer every 2. S3's own splitting of ranges was not run.

## Measurements

One machine at a load of 60 to 150, behind `test/slowstores`. 128 writers made 88 blobs each. Three alternating runs:

| A second | Before | With lanes |
|---|---|---|
| Creates, one node | 193, 187, 248 | 4,613, 7,254, 7,940 |
| Unlinks, in one collection, of blobs that were written within seconds | 314, 267, 383 | 4,379, 4,994, 4,785 |

Sixty-four lanes would allow 23,000. Taking a batch from all shards at once, to keep the lanes full, took 4,770, 3,642 and 3,268 to 5,128, 4,462 and 4,700, at a load of up to 500.
The reclaimer also rests between rounds. So with no young blobs at all it would fall somewhat short of 200,000 rollouts an hour, and with them it needs about 45 unlinks a second.

## Write-back

It waited on 32 round trips at a time, twelve for each original in a versioned bucket.

- Three of those were a `HEAD` just before the put. One now serves for the tags, the headers and the kind of checksum, which leaves ten, or eight without versions.
  Each of the rest keeps something: the old contents, the ACL, annotations, or the time for the ledger.
- Small objects go 256 at a time. Large ones stay at 32, for their buffers.

Together, for 1,024 originals at 25 ms a request, they took it from 47, 103 and 93 objects a second to 441, 474 and 246, with SeaweedFS on the same crowded machine. By count, the first is worth a quarter.
It still runs on one node. It was bound by waiting, and a rename's two paths must be written in order, which nodes would have to agree on.

## Reading originals

**Objects** of up to 256 KiB are cached, by the blob that their extent names. That stands for the adopted bytes, and a rescan makes new extents, so nothing has to be invalidated. A conditional `GET` for each read would have kept the request.
What decides whether an original is lost, and what preserves one, go past the cache. A fair rollout made 67 `GET`s before and 48 after, with main's write-back, and the median get at S3's latency went from 32 ms to 7.
In one pair without latencies, SeaweedFS went from 224 ms to 207, and the nodes from 593 to 576. Those runs are short, so their caches were mostly cold. There is no cache on disk.

**Files** were reached by opening each directory on the way, which is a round trip each. `O_PATH` is not. A failure is tried again the old way, since only an open makes an NFS client forget a missing name.
Opens of directories fell from 804 to 359 a rollout, though the second run was also shorter, with less background work.

## A second reader

A real tree that 0.5.0 had written opened whole, an original that it had adopted was preserved in the old layout, and a discard reclaimed the old blobs. The check of lifecycle rules goes by `.tine/` alone, so it covers the lanes.
`O_PATH` with `O_NOFOLLOW` would open a symbolic link itself, but `O_DIRECTORY` refuses one: `TestAnOriginalIsNotReadThroughASymbolicLink`.
