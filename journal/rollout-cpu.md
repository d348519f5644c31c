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

## Not built at first

- **Sending Raft entries to the third voter in batches** had already saved only 3%, and made the slowest fork worse
  ([raft-host.md](raft-host.md)).
- **A lazy third copy of each blob** would leave a blob on two disks for longer ([standin-replication.md](standin-replication.md)).

## The second round

The first round ended by blaming a socket call for each message, and CBOR's reflection. Both were wrong. Counting showed
that the servers' threads went to sleep 23,000 times for a rollout's 2,300 calls, and that a miss in the caches cost 250 to
500 ns. So the cost was waking up, and running cold afterwards. `perf record -p` hid this at first, by adding to the cost of every
switch; profiles of whole cores did not.

These are one run each, in turn on one idle 32-core machine with PostgreSQL 15. The nodes' figure includes the SQL door.

```sh
tine bench --rows 100000 --files 50000 --objects 50000 --rollouts 128 --live 64 --think 500ms
```

| CPU for a rollout, ms | Nodes | Stand-ins | PostgreSQL | File write p50, p99 | Row p50, p99 |
|---|---|---|---|---|---|
| 0.1.0 | 1,120 | 401 | 809 | 5.3, 10.9 | 0.83, 3.0 |
| `cc8482c`, five processors for each node | 661 | 178 | 674 | 3.6, 7.7 | 0.78, 2.8 |
| Two for each node and stand-in | 510 | 154 | 645 | 3.4, 8.6 | 0.78, 3.1 |
| One | 426 | 125 | 711 | 4.1, 16.2 | 0.94, 5.1 |
| `197bee5`, following the load, on another machine | 432 | 118 | 586 | 3.3, 10.0 | 0.84, 3.9 |

The second row has several changes, which were not measured apart on an idle machine:

- [Cheaper syncs, and fewer](durable-appends.md).
- A client that caches files, so that nodes see about 150 reads of them and not 900.
- **Raw sockets**, this time kept. On an overloaded machine the monitor thread never sleeps, so the first trial could not show what waking it costs.
  Keeping it from sleeping at all, by `GODEBUG=schedtrace`, removed 8,800 of the 23,000 sleeps and about a tenth of the CPU.
- **A branch's doors are those of its shard's leader.** Two writes in three had been forwarded, and a branch's file and S3 doors
  were mostly on different nodes, which revoked each other's promises. The benchmark used to spread its rollouts over the doors itself, and now takes them as given.

**Processors follow the load.** With an idle processor, each event wakes a second thread, and work moves to a cold core.
The first round found two no better than five, again because its machine was overloaded. A fixed count of one would cap a burst, so a
server stays low when it can, and at least doubles within 40 ms of being crowded. Its use of CPU is not enough to tell that: on a crowded machine
it stays low while requests queue. So the number of waiting goroutines counts too. The price is in the tail, as the table shows.

It shows in `tine bench forks --count 8192 --over 5s --ready` too. At `54d59ef`, two new clusters of each kind took two bursts each, on a somewhat busy host:

| Ready p99, ms | A cluster's first burst | Its second |
|---|---|---|
| Following the load (kept) | 506, 475 | 391, 261 |
| The same, with more headroom above one core | 532, 840 | 223, 350 |
| Ten processors throughout | 342, 438 | 233, 199 |

A first burst is slow whichever is used, and why has not been established. The CPU for a rollout decided it.

### Built and dropped

- **A CBOR codec with a plan for each type** (`84f95ae`), tested byte for byte against the library. A round trip went from 2.9 to 2.1 µs, and a node's
  profile hardly moved, since the time is in misses and allocation. That is not worth 350 lines.
- **Huge pages** for the heap. Chasing pointers through 256 MB took 254 and 527 ns a step without them, and 467 and 278 with.

A profile-guided build was not tried, as it would recompile every dependency for each test of the command.

### Memory

An hour's soak had grown without levelling. Reading showed that a node kept a discarded branch's view until its cache was full, which is 512 MB, and
twice that once the collector has its headroom. Nodes now drop those views. In 11 minutes and 1,280 rollouts each node then rose to 840 to 950 MB
as its caches of blobs filled, and moved by under 2% in the last two minutes. The stand-ins stayed at 150 to 200 MB, and PostgreSQL reached 850.
