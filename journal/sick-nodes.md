# A node that is up and cannot work

## Problem

Raft chooses leaders by who answers heartbeats. A node whose route to PostgreSQL had frozen answered all of them, kept
the lead of main's shard, and so took every cut of main: no node could fork, for as long as the route stayed down, and its
`/readyz` said 200. A node that restarted without the database never opened its doors, but was handed its share of leadership after
two seconds, and a third of new forks were sent to its closed ports. The fault runs had only ever cut a whole machine off.

## Options

| Option | Why not |
|---|---|
| Exit, and let the supervisor restart it | It comes back in the same state, and its vote is missing meanwhile. If the database is down for everyone, files and objects stop too. |
| Stop sending beacons | The same loss of a vote, and of everything when all nodes lose the store. |
| Record it in the registry, as a drain is | It needs a commit, outlives a restart, and moves the node's copies, which are sound. |
| Retry a failed cut on another node | The cut must run where the shard's writes are held. It also mends only cuts, not merges, reclaim or clients. |
| **Say it in the beacon, and compare** | Chosen. |

## Choice

Each node lists in its beacon the stores that it cannot reach. It stands aside only when another node lacks *fewer*, and has for a second
and a half. So a failover of the database, which all nodes notice within half a second of each other, moves no leadership. No safety rests on
any of this: a late or mistaken beacon costs time.

The registry's placement is left alone, so leadership returns by itself. Only a group whose three voters all stand aside, while most
nodes do not, is given a new voter.

Standing aside was not enough by itself on paper: a merge that the node coordinates would hang on its frozen connection, and tell the
recoverer that it is still at work, which holds main's queue. So the node also closes its connections to the database, and refuses new ones until its
probe gets through. It does that only when others do reach the database. A primary that is slow for everyone loses nothing.

A node starts out standing aside, which covers the second fault with no rule of its own.
