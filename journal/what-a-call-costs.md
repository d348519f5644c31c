# What a call to a door costs

## The problem

After [the tail](the-tail.md), the nodes spent 177 ms of a standard rollout outside SQL, on about 470 calls. The aim was 90. **It is now about 140.**

The profile has no peak, and every line in it is five to ten times what the same code takes in a loop. Ten small allocations took 3.7 µs, and a lookup in Pebble 40.
So a call costs what it misses in the caches, and the work was to touch less code and less fresh memory.

## Where it goes

CPU ms for a rollout, by `perf` with the kernel's time, at 100,000 rollouts an hour on 32 idle cores. Each column is one run of 640 rollouts, after one to warm up. SQL took 87 to 89 in all three, and the clients 353 to 359.
The middle column ran last on its cluster, and met more misses of the blob cache.

| | Before | After, but for gathering | After | Floor | What stands in the way |
|---|---|---|---|---|---|
| HTTP, with its system calls | 13.8 | 8.5 | 8.7 | 5 | 150 reads and writes on loopback |
| Signatures | 4.3 | 2.8 | 3.0 | 0.5 | Two hashes; the rest is finding the branch |
| Puts and deletes | 9.2 | 7.4 | 6.7 | 2 | MD5, SHA-256 and a CRC are the protocol's |
| Listings; the rest of the S3 door | 4.6; 6.0 | 2.6; 5.2 | 2.5; 5.7 | 1; 1 | Headers in maps, scopes, pacing, usage |
| File commits; the rest of that door | 12.1; 12.7 | 10.9; 12.2 | 9.0; 9.0 | 2; 3 | A general transaction for each |
| Lookups in main | 7.2 | 3.8 | 3.8 | 1 | A third of the keys are asked for the first time |
| Fetching blobs | 7.7 | 10.7 | 7.8 | 3 | First reads, each of a whole frame of 64 KiB |
| Applying | 21.6 | 16.6 | 16.2 | 3 | Three copies each decode, check and insert three keys |
| Flushes and compactions | 5.8 | 4.9 | 4.4 | 0 | A tail is ordinary state |
| The log; Raft; receiving; sending | 8.0; 5.8; 10.6; 3.8 | 8.3; 5.2; 11.9; 3.5 | 8.5; 4.4; 10.8; 3.7 | 4; 1; 4; 3 | Mostly the kernel |
| Collector; huge pages | 8.2; 3.3 | 6.5; 0.4 | 5.7; 0.5 | | Shared with SQL |
| Scheduler; its monitor | 24.2; 2.1 | 24.0; 1.2 | 23.3; 1.4 | 6 | Shared with SQL. A thread is woken for most requests. |
| The rest | 6.2 | 4.8 | 4.9 | | |
| **All** | **177** | **151** | **140** | **About 40** | |

The floors are estimates: the system calls as they were measured, and each byte hashed and copied as seldom as the protocols allow. The stand-ins took 18 before, and 15 to 17 after, where the aim was 8.
Allocations fell from 102,000 to 85,000 for a rollout without rows, and from 21 to 14 MB.

## What each change gains

Only gathering and the profile were switched on and off alone. The others are read from the lines of the profile that only they touch, here or on four crowded cores.

| | ms | |
|---|---|---|
| **Gathering** | About 7 | Below. The table's columns differ by 11, of which 4 went on fetches. |
| **Layouts** in the codec | About 5 | Its lines fell from 12 to 5 on the crowded cores, where all costs a third more. Mounts gain too. |
| **Quick HTTP** | 5 | And a goroutine fewer for each request |
| **Main's keys apart** | About 5 | Lookups, listings' seeks and compactions |
| Fewer copies, timers and checksums | About 4 | Half of it is the collector's. A write's bytes are read from the call's buffer, a leader joins its entries in borrowed memory, and one sweep ends overdue calls. |
| Signatures, XML, CRC-64 | About 3 | Go's `crc64` made a table of 16 KB at each write. |
| The first 2 MiB of code on a huge page; fewer samples of allocations; no compression of new tables; scrubbing in used buffers | Not measured | The samples had cost 1.1, and the scrub 5 of the stand-ins' 40 on the crowded cores. |
| **A profile-guided build** | About 10, of nodes and mounts together | Below. It is not in the first table. |

### Gathering

A fork's write already waited for [the beat](sharing-writes.md), but only after the door had done its work, alone and cold. Now it waits first, once its client is known. The beat lets some twenty go, and proposes when the last has queued its commit, or after 4 ms.
A put's median rose from 12 to 14 ms. [Resting between requests](resting-between-requests.md) had failed since it delayed reads, and gathered only a few.

A put with `Expect: 100-continue`, as boto3 sends, is not gathered: its body would miss the party. It waits after its work, as before.

### Two parsers of our own

Both take only what is usual, and hand the rest to the library, which alone refuses anything. A test compares each with its library on changed input, and each has a fuzz target.

**The codec.** [An earlier one](rollout-cpu.md#built-and-dropped) was dropped, when the nodes cost five times as much. This one is a table of offsets, and can lend slices of its input.
Generated code would have to be kept in step for some 200 types, and a library of another encoding would change every stored format.

**HTTP.** `fasthttp` has its own types, and its adapter makes a `net/http` request for each call, which is the cost in question. It also does not end a request when its client hangs up. It was not tried.
Here a hang-up is noticed after 25 to 50 ms, but a write still asks the socket before it commits. The limits are those that the node gave `net/http`: a minute for the headers, and five idle.

### Main's keys apart

Contents have the log cut about once a second, and each cut flushed a table with a few of main's keys. So a lookup opened up to a dozen tables.

| Option | |
|---|---|
| A larger cache of single keys | The misses are first requests. |
| Caching whole directories | It would suit the benchmark's 100,000 keys, and lose at ten million. Not built. |
| Cutting the log without a flush | A restart would replay and hold hundreds of megabytes. Not built. |
| **A second Pebble, flushed only for main's own log** | Built. An upgrade makes it from hard links. |

### The profile

One run of each build, on a host whose neighbours were busy. PostgreSQL's CPU is the yardstick.

| Over PostgreSQL's CPU | Warming up | Then | Again |
|---|---|---|---|
| Nodes: without; with | 2.12; 1.98 | 1.83; 1.80 | 1.83; 1.80 |
| Mounts | 1.21; 1.06 | 1.16; 1.10 | 1.13; 1.08 |

So about 3%, for a file of 236 kB. A cold build took 116 s against 78, in different runs. The file is not `default.pgo`, which would have had every test's build compile all packages again.

## What gained nothing

| | |
|---|---|
| Four cores for each node, by `taskset` | 220 ms against 218. The guess was that threads went cold by moving among 32 cores. |
| Three processors throughout, or four | 1.81 and 1.97 times PostgreSQL, against the governor's 1.83 and 1.80. With three, fork's p99 was a third worse. |
| Replies that share a write, by yielding first ("Let the replies of calls that are woken together share a write") | A sixth of the writes, but under 6 µs for a call in a model. An overloaded node's replies would queue twice. Taken out. |
| One call that opens a branch with its lease and claim | Not built: those are 3 calls of 225. |

## What is left, by worth

1. The scheduler's 23 ms, most of it for SQL's 1,150 requests. It takes loops that own their sockets, in place of a goroutine for each client.
2. Followers that keep a tail's commit without decoding it, under one key: about 8 ms.
3. Receiving and the log, 19 ms, fall only with fewer messages and syncs. A longer beat would buy that with latency.
4. A local mount's packs still go to the store, and boto3's puts are not gathered. Real rollouts would show both, and the standard one does not.
