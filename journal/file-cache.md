# Reads that cost a node nothing

## The problem

A standard rollout makes 900 file reads, and through the Go client each was a call. Nearly all are of what the branch inherits, which never
changes, and which its 15 siblings and the groups before it have just read. Mounts cached already, but shared a listing only
among forks of one cut, and main is written between any two groups.

## What was built

The mount's lease, listings and chunks became package `filecache`, which the Go client can use too.

- **A listing is named by main's last change to it.** With each new cut, a process asks once which directories main has changed since the last
  cut that it knows, and which the branch's other ancestors have. It gets hashes, not names. Any other directory is the same listing as before.
- **A branch's own changes are laid over the shared listing.** Before, one write made the branch list that directory for itself.
- A cluster is now told apart by its random number, not by its secret. One restored from a backup reuses main's versions, which these names would confuse.

The cache is a separate constructor. A lease that a short program never gave back would hold up the branch's next writer for 8 s.

Not built: checking each read with a small call, which keeps the call, and that is most of the cost.

## Figures

`tine bench --rows 100000 --files 100000 --objects 10000 --rollouts 256 --live 64 --think 100ms`, two clusters side by side at a load of
about 50. One run each, of 0.1.0 and of the commit that added the cache. The second ended sooner, and so met a fifth fewer of main's writes.

| CPU for a rollout, ms | Nodes | Stand-ins | The clients | PostgreSQL | File stat, p50 |
|---|---|---|---|---|---|
| Every read a call | 1,103 | 445 | 428 | 1,174 | 7.7 ms |
| Cached | 878 | 390 | 378 | 1,123 | 0.01 ms |

The clients' time is not in the cost of a rollout, but it fell too, so no work was moved out of sight. What remains for the nodes is the first read of
each directory and of each file's contents on a host, and the writes.
