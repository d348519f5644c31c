# When a blob can go

## Problem

Copies, renames, partial edits and merges share a blob between versions, and those can be in different shards.
A blob is also stored before its version is committed, so at first nothing points to it. A writer or a
collector can be paused between any two steps, so no grace period is long enough.

Marking and sweeping would read 20 million records to free one rollout's 150 blobs. One count for each blob
would make a rename in one shard a transaction with another.

## Counts in each shard, and two looks

Each shard counts its own versions' references. A blob whose count reaches zero there becomes a *suspect*.

Asking every shard once is not enough: a merge can copy the reference into a shard that has answered, while a
discard releases it in one that has not. So the collector asks twice, the second time whether there has been a
reference at any moment since the first. If not, there was an instant when no shard had one. A reference can
only be copied from another, so none can appear again, and the delete is safe however late it happens.

The first version looked each blob up in every shard, so the cost of a blob grew with the cluster. References
are now filed under the branch that uploaded the blob. Most shards hold nothing of most branches, and one seek
answers for all of a branch's blobs.

## Uploads that were never committed

Recording each upload before making it would double the log writes. Instead a blob's id holds its owner and
its time, and the owner's shard decides when it is too late to commit: once the owner is fenced, once the shard
has *sealed* that time (an hour on), or once the blob has been committed and released. The commit is refused
from then on, so a writer with a wrong clock, or a long pause, gets an error and never a dangling version.

The collector finds such blobs by listing the store in order of time. It lists each stretch twice: after five
seconds, so that a discarded branch's leftovers go with it, and again once it is sealed. That
was meant to be the last look, until a server with an old disk brought deleted blobs back
([bugs-found.md](bugs-found.md)). A slow audit now goes round all the rest.

## Closed versions cost what was written

A closed version is looked at once, when the horizon passes the change that closed it. If a kept cut sees it,
it is pinned under that cut, and not looked at again until the cut is released. A branch that lives for a day
therefore keeps only what it sees, and costs nothing in each round.

Sweeps go 1,024 keys at a time. At first each step began at the start of the branch, and stepped over all the
tombstones of the steps before, which is quadratic. Each now records where it stopped.

`TestAgainstModel` reads every blob that a live branch shows after each collection, and at the end finds only
main's in the store. The scripts `copy_races_collector` and `upload_races_collector` hold the races.
