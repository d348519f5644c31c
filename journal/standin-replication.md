# How stand-ins replicate

## The problem

A test cluster needs file and object stores that lose nothing when a machine or a disk goes, and
that repair themselves. Blobs are immutable and never named twice, so there is no order to agree on
and no need for a consensus log. The hard part is deletion.

## The design

The client ranks the servers by a hash of the blob's id, writes to the first three that are up, and
returns after two. Each server lists its peers' recent blobs and pulls the ones that belong on it.
It lists everything when it starts, so an empty disk is no special case.

Pulling would bring back deleted blobs, in two ways:

- A server was down during a delete. So a delete that misses a server leaves a note, itself a
  replicated blob, and whoever holds the note repeats the delete until all have it. Notes are dated
  at the end of time, so that finding them lists nothing else.
- A pull, or a slow third copy, crosses the delete. So each server remembers what it deleted for at
  least the length of a call, and drops such a put.

Either mistake could only waste space, since nothing refers to a deleted blob.

## What a copy costs

`BenchmarkLife` in `internal/standin/blobs` counts the client and three servers. CPU in µs a blob,
one run each, on 4 threads of a shared machine:

| | 1 writer | 64 writers |
|---|---|---|
| File stand-ins, over `rpc` | 1,401 | 418 |
| S3 stand-ins, through the AWS SDK | 3,207 | 1,748 |
| S3 stand-ins, with our own PutObject | 2,461 | 963 |

The profile put the SDK's share of a put above the server's handler. So puts and gets to a stand-in
are signed by `s3wire` and sent directly, with no hash of the body, whose frames the server checks
anyway. Lists and deletes, and everything to a real bucket, still use the SDK.

Two cheaper designs were turned down without being built. S3 stand-ins could speak `rpc`, but then
the cost of a rollout would leave out the HTTP that a real bucket costs. The third copy could wait until a
blob has lived a while, but then most blobs would have two copies for their whole life.

A profile under `tine bench` showed a file stand-in spending 23% in the garbage collector, because
its live heap is tiny. A 64 MiB ballast saved less than that suggested on a load of puts alone: 892
to 860 µs a blob for file servers and 1,533 to 1,413 for S3, in single runs on an overloaded machine.

At first a server that was 100 ms late with a read was also passed over for writes. On a busy
machine that would leave third copies to repair, which costs more than sending them. Lateness now
only reorders reads.

## Later

Puts now travel in batches, and the third copy up to 20 ms behind: see [durable-appends.md](durable-appends.md).

Reading for a run on 48 machines found that each server listed all of each peer's recent blobs, so a blob's cost grew with
the set. A peer now lists only those that the asker should hold. The scrub had no limit but its share of the time, and
reread a small disk every minute or two for 12 ms a rollout. It is now held to 4 MB a second.
