# A leaner mount process

## The problem

The mount process took about 185 ms of a standard rollout's 670, and 14.7 GB for 1,900 busy mounts. A prototype of a few event loops, which knew only the benchmark's calls, took 90 ms, of which 76 were the kernel's.
The plan was to put such loops in front of the two file systems, as a fast path.

**That was not built.** A profile showed that the prototype's gain had four separate causes, and none needs a second file system: the journal, the size of a node, garbage, and the way that a thread waits.
The crew already was a loop. So each cause was removed from the one path that there is.

## Figures

Standard rollouts with only their file operations, on four cores of a busy virtual machine. The builds in one row ran side by side against one cluster, each with a mount process of its own. Two builds that cost the same differ by 1 to 3%.
Runs in turn differed by 20%, and were of no use. The rate was 5,500 to 25,000 an hour, at which a request costs more than on a full machine. Milliseconds of the mount process for a rollout:

| Change, alone | Before | After | Also |
|---|---|---|---|
| A slim journal, and no notices to a kernel that has unmounted | 217 | 211 | Writes to the device 4,770 → 3,590 |
| Small nodes | 211 | 202 | Allocations 19,300 → 16,900 |
| Contents outside the heap, and the collector paced by the budget | 226 | 221 | Page faults 760 → 530 |
| Reads, writes, closes and listings decoded in place | 221 | 212 | Allocated 5.2 → 4.3 MB |
| The waiting hand keeps its processor | 194; 212 | 153; 172 | Sleeps 5,650 → 3,130 |
| One read for each request; **not kept** | 163; 149; 91, reading only | 168; 150; 91 | Reads 5,800 → 3,760 |
| **Those that were kept** | 207 | 155 | |
| Later: drafts' buffers used again (**not kept**), a ring for written contents, and twice the collector's room | 137; 96 | 142; 97 | Allocated 3.4 → 2.3 MB; at most 749 → 676 MB resident |

The whole rollout at 100,000 an hour, on 32 otherwise idle cores and before the last row, took the mount process **129 ms**, in one run. The aim was 90.

The buffers are in the commit "Make less garbage of what mounts write". They showed no gain, and a mistake in them would put one file's bytes in another. The rest of that row stays for what it does to memory; its runs were too short to show what it does to the collector.

Real programs, in fresh forks of 4,000 files; medians of two on crowded cores, in turn. Their times follow their requests, which are as many as before. Time, and the mount process's CPU, in ms:

| | Default, before | After | Local, before | After |
|---|---|---|---|---|
| `git status` | 205; 260 | 191; 180 | 115; 180 | 127; 140 |
| `rg` | 349; 350 | 338; 280 | 162; 180 | 190; 190 |
| `tar -x` | 7,007; 2,250 | 4,912; 1,470 | 498; 540 | 479; 490 |

## The journal

It took 23 ms on a full machine, and now takes about 6. Over half had been the log's rewriting, because it was mostly the bytes of drafts that had long been committed.

- Those bytes now go to a block that is **set aside**, and that goes back to the process as soon as a mount has no draft. The block is named in the log's header, so an heir claims it. A record from before the block was taken reads as zeros, and a later record always drops its draft.
- A node's record has its path and file only if they have changed, so an open or a close takes about 15 bytes.

An open directory's listing is still recorded, for 1.3 ms. A digest would do only until the directory changed, and `rm -r` would then fail across a kill.

## Nodes

A node had 45 fields. It now has what a file that is only read needs, in under 192 bytes. The rest is behind a pointer that all others share.
Reading through that pointer left some three hundred uses as they were. The danger is a write through it, so a test reads the package's source for one, and the journal's audit checks the shared value.

Nodes are found by the low bits of their ids, and an id whose slot is taken is skipped. The names that the kernel may keep are a list, which is sorted by directory only when a lease ends.

| Default mounts that each know about 1,000 files | Live heap, each | Journal, each | Resident in all |
|---|---|---|---|
| Before; 200 mounts | 1.07 MB | 0.39 MB | |
| After; 1,900 mounts | 0.41 MB | 0.20 MB | 1.7 GB |

Those mounts were idle by the end, and read the same 3,000 files. Later, file-only standard rollouts on 100,000 files arrived at 30,000 an hour and thought for 12 s a turn. The process had **2.8 GB** resident with 1,950 of them mounted, and 3.6 at most, with 2,160. Its default budget there is 7.8. The nodes of local mounts are as they were.

A wrong figure: 200 of the new mounts seemed to take 0.23 MB each. The live heap is known only as of the last collection, and those had become rare.

## Contents

The collector kept as much free as the cache held. Chunks now lie in a ring of mapped segments. A cache with exact eviction would need an allocator, and would strand memory in size classes; a ring needs neither.
A plain ring would let one scan flush it, so a chunk earns another turn each time that a different mount reads it. Two thirds of what passes through is rollouts' own writes, so those have a ring of their own.

The cache had also been the collector's ballast. Without it a small heap is collected all the time, so the heap may now grow by a sixteenth of the budget, between half and four times its size.

## Waiting

Each blocking `epoll_wait` woke the runtime's monitor, which took the processor away and woke a thread to give it to. The hand now waits in a raw call for 10 ms, and only then tells the runtime.

| Side by side, at 6,000 an hour | ms |
|---|---|
| A blocking call | 194 |
| A raw call, and at least two processors (kept) | 153 |
| A raw call, and always one processor more than the load needs | 153 |
| The epoll inside Go's poller, on one processor | 151 |

The last is the ideal single loop, in which doors' replies need no second thread. That it gains no more is why the doors' connections were left alone.

A wrong guess: that the read which finds no request was worth 3 ms, as the profile said. Without it, other calls paid for the same cold lines. The commit is "Try one read for each request, with a level-triggered epoll".

## What is left

Of the 125 ms that a profile of that full run found:

| ms | Where | Why it stays |
|---|---|---|
| 31 | Waking callers | 2,500 wakes at 12 µs. The caller's core has halted, and in a virtual machine the interrupt that starts it leaves the guest. The kernel wakes a caller on the waker's own core only for FUSE over io_uring, which an administrator must turn on. |
| 21 | The device's reads and writes, epoll, and giving the kernel pages | 3,100 requests. [Each is needed](mount-cpu.md#what-is-left) for some promise. |
| 16 | Lookups | 15 µs each, and no function has a quarter of it. We take it for misses in the processor's caches. Tables of our own for paths and inodes might save 3. |
| 12 | Calls to doors, and the threads that they wake | About 150 calls |
| 11 | The collector, and clearing new memory | Both follow the 4 MB that a rollout allocates and the 2.5 that it caches. The clearing ends once the cache is full. |
| 6 | The journal | |
| 28 | Opens, writes, listings, metrics and the rest | None has 3. |

The first two rows are a floor of 52 ms.

## A second look

The aim was then 70 ms, from 139. It was missed: the changes below are worth about 2%, by a profile, and too little for a timed run to show.

Rollouts with only their file operations, 26,000 an hour, with the mount process on two cores of its own. Shares of its 140 ms:

| % | Where |
|---|---|
| 21 | Writing replies, of which 18 is the interrupt that wakes the caller |
| 14 | Its own sleeping in `epoll_wait`, which shrinks as the rate rises |
| 6 | Reading requests |
| 10 | Threads that sleep and wake for about 200 calls to doors |
| 7 | Giving the kernel pages, and the doors' sockets |
| 5 | New memory |
| 35 | All of Go. The largest function, the lease's clock, had 1.4. |

So code that cost nothing would leave 90. The lease's clock is now read once for each hold of the lock (1.4% to 0.6), and a new node is placed with fewer searches (1.4% to 0.9).

Each request that wakes a caller costs about 26 µs, and a rollout has 2,550. None of these ways to have fewer was built:

| Idea | Why not |
|---|---|
| Name a directory's subdirectories by `READDIRPLUS` | A rollout enters 6 of each 32. By our estimate the other 26 cost what it saves. |
| Name the files that a program lists | 3,200 inodes, for about 150 lookups |
| [Warm mounts](warm-mounts.md) | Every directory and open file is a guard, so each `LOOKUP` would become a `GETATTR`. |
| Fetch a directory's files at its sixth miss | It saves only the calls. The store still reads each file, and a quarter more of them. |
| One call to open a branch and take its lease | Those are 3 of 225 calls. |

The wake is cheap only on the waker's own core. The scheduler prefers an idle one, and nothing that a mount may ask for changes that.
