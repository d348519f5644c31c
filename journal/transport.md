# Whether to keep our own calls between processes

## Problem

`base/rpc` and `base/socket` are about 1,100 lines that the standard library seems to offer: multiplexed calls, and reads and
writes of a socket. They had been written for speed, and never measured against it.

## Figures

`go test ./internal/base/rpc -run xx -bench Transports -cpu 2 -count 3`. An echo of 512 bytes, with both ends in one process, on a 32-core
virtual machine at a load of 25. *Spaced* is one caller that sleeps between calls, and includes the sleep's own cost. It is how a node mostly runs. *Crowded* is 32 callers.

| CPU for a call, µs | Spaced | Crowded |
|---|---|---|
| **Our calls, on raw sockets** (kept) | **187–215** | **23–24** |
| Our calls, on the standard sockets | 266–284 | 26–28 |
| `net/rpc` | 255–289 | 31–36 |
| HTTP/2 from `net/http`, as Connect would use it | 537–729 | 82–94 |

gRPC was not measured.

## Choice

Both stay. HTTP/2 costs three to four times as much. `net/rpc` is close once the sockets are the same, which was a surprise: nearly all of the gain
for a spaced call is the raw system calls', and little is the framing's. But `net/rpc` is frozen, cannot cancel a call or send a one-way message, which is how Raft's
travel, and has no bound on what a peer may queue.

The asynchronous appends in `base/durable` have their measurement in [durable-appends.md](durable-appends.md), and the mount's raw calls in [mount-caching.md](mount-caching.md#waking-less).
