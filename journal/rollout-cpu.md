# Cutting a rollout's CPU in the nodes

## The problem

On an idle 32-core machine a standard rollout cost about 980 ms of CPU in the three nodes and 290 ms in the
six stand-ins. A node's profile had no single peak: system calls 25%, the Go scheduler and futexes 15%, CBOR 11%,
allocation 9%, and Pebble's point reads 8 to 12%. Most of those reads were of main's versions, for a fork's `stat`.

## Method

Each variant had its own `tine dev`, and the variants of a round ran side by side, so they met the same noise:

```sh
tine bench --rows 10000 --files 10000 --objects 2000 --rollouts 48 --live 48 --think 100ms --main-rate 200
```

Round 1 ran 96 rollouts. The figures are the nodes' user and system time for a rollout, in ms, from one run each. The 32
cores were overloaded by other work, so the figures compare only within a round, and an idle machine may rank them differently.

| Variant | Round 1, load 175 | Round 2, load 203 | Round 3, load 135 |
|---|---|---|---|
| Before | 1,192 | 1,317 | 1,253 |
| A, B | 1,134 | | |
| A, B, raw sockets | 1,130 | | |
| A, B, raw sockets, 2 processors | 983 | | |
| A, B, C | | 1,227 | |
| **A, B, C, 5 processors** (kept) | | **1,073** | **1,085** |
| The same, with raw sockets | | 1,038 | |
| The same, with a memtable of 4 MiB | | | 1,091 |

The stand-ins stayed within 5% of their earlier cost in every variant, and PostgreSQL took about 1,070 ms. So 13 to 19% off the
nodes is 6 to 9% off all servers: in round 3, from 1,342 to 1,426 rollouts per hour per core.

## Kept

- **A. A cache of what main shows of a key at a cut.** That never changes, so nothing invalidates it. A hit saves a
  snapshot, three or four point reads and two decodings. The branch's own head and fence are checked as before. Reads of main itself bypass it,
  because main's head moves with every write.
- **B. The blob cache does its upkeep inline**, where its library would start a goroutine.
- **C. A write starts in a buffer of one frame.** Every write used to borrow 1 MiB from a pool. A pool holds buffers for each
  processor and loses them to the collector, so making new ones took 2% of a node.
- **Fewer processors for each node of `tine dev`.** This was the largest gain, 13% of the nodes' CPU. Each node took the whole machine
  for its own, and kept 32 processors to wake, search for work and run the collector on. Now the nodes divide half of the cores. Two each
  gained about the same as five, and might cap a busy door. A node that has a machine to itself gains nothing from this.

A, B and C were not measured apart. Together they gave 5 to 7%.

Five processors might have capped the S3 door. `test/peers` with 64 clients and 8,000 objects showed no such cap, in two
alternating runs of each at a load of 50 to 80. An idle machine was not tried.

| Processors | Puts a second | Gets a second |
|---|---|---|
| 32, for every process | 1,010, 1,232 | 2,990, 3,860 |
| 5, for every process | 1,499, 2,373 | 4,192, 4,196 |

## Built and dropped

- **Raw sockets.** Go announces each read and write to its scheduler, which wakes the monitor thread. The guess was that
  this cost as much as the call. A wrapper made the calls with `RawSyscall` for `rpc`, the doors, the database connections and the
  stand-ins. It gave 0.4% and 3%, too little to tell from noise or to pay for `unsafe` under every connection. It was never committed.
- **A smaller memtable**, 4 MiB for 32, to shorten the skip list's searches. It gave nothing.
- **Two processors for the stand-ins** gave nothing: 365 ms against 350.
- **`GOGC=400`** gave nothing in an earlier run.

## Not built

- **Sending Raft entries to the third voter in batches** had already saved only 3%, and made the slowest fork worse
  ([raft-host.md](raft-host.md)).
- **A lazy third copy of each blob** would leave a blob on two disks for longer ([standin-replication.md](standin-replication.md)).

What remains is mostly one read and one write of a socket for each message, and CBOR's reflection.
