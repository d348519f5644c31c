# Reclaim and time

## Problem

Versions must go quickly (200,000 branches an hour are discarded), and never while something can still
read them. A node can be paused for any length of time between any two steps, so "wait long enough" is
not an answer.

## One horizon, a round late

A cut exists for a few milliseconds before the manifest knows of it. A reclaimer that listed the known cuts
and pruned the rest would take versions that such a cut needs. So it first commits a *horizon*, and the
manifest refuses any cut that precedes it.

The plan was a horizon for each branch. That is 100,000 log entries a round. A PostgreSQL snapshot and a
shard position already order every branch at once, so one horizon serves all of them, in one entry.

A horizon taken and committed at once would refuse the forks in flight at that moment, each of which would
then retry. Committing the one read a round earlier keeps garbage two seconds longer, and refuses only a
fork that stalled for that long.

## Discard waits for the fences

`discard` could return once the manifest has the entry, and leave fences to the background. But a node
that is cut off from the manifest would go on serving the branch, after its owner was told that the
credentials were dead. So the call returns when every store has its fence. All the discards that gather
meanwhile are fenced in one step.

## Diffs hold their cut as merges do

A diff reads through a fresh cut for as long as its size needs. Rather than add a second kind of hold, it
is recorded as a merge that joins no queue. The recovery that ends a dead coordinator's merge then releases
a dead node's diff too.

## TTLs do not use the wall clock

One node whose clock jumps a day ahead would discard every rollout in the cluster. So the manifest keeps its
own clock, which the leader advances by the monotonic time that it has seen pass, a second at most at a
time. A branch can outlive its TTL, by an outage's length, and can never go early. The `expires` that
users see is only an estimate.
