# Where commits are witnessed

## The problem

On a database with synchronous standbys, a node [records a later marker](lost-commits.md#commits-since-the-last-cut) before it acknowledges a commit. The record was in the manifest, which every node applies.
That was 130 entries for a rollout, against three without it, and its cost grew as the square of the cluster. The stand-in database needs no witness, so no run at scale had shown it.

## Options

| Option | Against it |
|---|---|
| The manifest's leader gathers all markers into one entry at a time | Few entries, but each node still reads each marker. |
| Any shard that the node leads | No hop to a leader. But a check must then read every shard, and any one that is down keeps every server from being checked. |
| One shard for each server | Its election stops the commits of a host whose own machine is well. |
| A register on three nodes, with no Raft | A marker only rises, so it needs no consensus. It would need its own membership, repair and backup. |
| **Two shards for each server** | Kept. Either takes a marker, the second after 200 ms, and a check reads both. |

A node has no copy of those shards, so each new connection asks them. If they do not answer within 200 ms, a server process that has passed before is let through. Any other waits.

## What it gained

[28 servers](where-the-time-goes.md), saturated, from 10 to 40 s of one run each. The nodes were restarted with only this change between the two, so the second began with colder caches. Neighbours were not controlled.

| | In the manifest | In shards |
|---|---|---|
| Commit, p50; p99 | 120; 377 ms | 79; 268 ms |
| Rollouts an hour | 219,000 | 247,000 |
| Nodes that apply a marker | 28 | 3 |

A wrong guess was that the manifest would collapse at this size. A node's commits share a round, so slow rounds only make fewer of them.

## What is left

With no witness a commit took 32 ms under that load. The marker is a second synchronous commit, and a round waits for the one before it. A position in the log would spare the first,
but a managed service shows neither its standbys nor where a timeline began.
