# Views of files and objects, and what a read costs

## Problem

A rollout makes 1,000 file and object reads. Each must be linearizable on whichever node takes it, and as
fast 30 forks deep as in main. A node cannot hold 100,000 views, or 10 million records of main, in memory.

## Two searches at any depth

A view is a copy-on-write B-tree of every version that is not main's, over the node's own copy of main on
disk. A child's tree starts as its parent's at the cut, and shares its nodes. A lookup searches the tree and
then main; a listing merges the two.

Main keeps each key's latest version under the key itself, and closed ones in another table. So a scan at an
old cut pays one extra seek for a key that has changed since, and nothing for one that has not.

## The first version asked Raft on every read

At c70d8eb a read made a ReadIndex round, which needs no clock. The expectation was that rounds would be
shared and so cost little. One benchmark showed that they were nearly all of the cost: a rollout's reads
come one after another, and have nobody to share with.

| µs of processor time, all three nodes | ReadIndex (4f8f30a) | Promises (2ae4954) |
|---|---|---|
| Get on the leader: main, depth 1, depth 30 | 265, 274, 265 | 6.1, 5.2, 5.1 |
| Get on a follower | 377, 405, 443 | 5.6, 4.8, 5.6 |
| List 100 on a follower | 689, 773, 636 | 82, 68, 67 |

`go test ./internal/index -run xx -bench Read -cpu 2`: 100,000 keys, 100 rewritten at each depth, three nodes in one process.

Three other ways out were considered and not built.

- *Let a mount's lease vouch for its reads.* It does nothing for the S3 door or the Go client.
- *A leader's lease alone.* A read on any other node still costs a call, which is most reads in a large cluster.
- *Give nodes the mounts' kind of lease.* That is a log write to get one and another to end it, and a dead
  node would hold up its branches' writes for eight seconds.

## Promises

With each answer, the leader promises the asking node that for up to 500 ms it will not change that branch
without telling it first. Promises live only in memory. A commit gives up its node's promise and brings back
a new one, so a rollout that stays on one node sends nothing but its writes.

A new leader knows nothing of its predecessor's promises, so it waits 550 ms before its first change. Raft
forwards a deposed leader's proposals to the new one, and those would skip its revocations. So each leader
opens a *reign* in the log, and the shard refuses a change that names an older one.

The price is that reads assume that monotonic clocks run within a tenth of each other's rate, as mounts'
leases already do. A promise also ends when the wall clock says so, which covers a suspended machine. Commits,
cuts and reclaim still use no clock. Writes to a shard wait 550 ms longer after it changes leader. A term of
a second would have halved the renewals, and left too little of the three seconds allowed for recovery.

Leaving out the revocation (`skip-revoke`) or the wait (`skip-reign-wait`) fails the linearizability test.

## Writes

A transaction runs on the calling node against its cached view, without checking it, and sends what it read
with what it wrote. The shard refuses it if a later change touched those keys. So a write is one round trip.
After two refusals a transaction takes a turn, during which the branch's other writers wait.

Applying a write was mostly point lookups in Pebble. A shard now keeps recent branches decoded, and knows
that an upload newer than any its branch has committed has no references yet. A large commit finds its old
versions with one cursor. In `BenchmarkListing`, on a busy machine, a file went from 29 µs to 19 µs with the first
two changes, and to 9 µs with the third.

On the standard rollout, applying was still 16% of a node's time. Most of that was finding, in a cold skiplist,
that a key or a request id was new. A 256-byte Bloom filter for each recent branch brought it to 11%.

## The cache's estimate was wrong by half

The cache charged each view 4 KB once, for the nodes that its first write copies. A test that measures the
heap under 100,000 views found 60 MB in a budget of 32: writes scattered over an inherited tree each copy a
leaf of their own. Each write is now charged for a path, up to the size of what the view inherits, and nodes
are a quarter as wide. The same test holds 27 MB.

## Main's records, across cuts

What main shows of a key was cached for one cut, and each group of rollouts has its own. Now a version that was current when it was read serves any cut from its own version on,
for as long as main has not written the key. Deleting entries as main is written would race with a reader that is about to add one. So applying a write only notes its version
in one of 65,536 slots, chosen by the key's hash, and a reader compares that with the version at which the entry was read. Deletions are not shared, since reclaim removes them with no write.

Checking that a cut is still intact took up to three lookups for each listing and each missing key. Only a move of the horizon can change the answer, so it is kept until the next.
Together these lookups were about 4% of a node in a profile. The gain was too small to measure on a crowded machine: the tail of a Zipf distribution still misses.
