# What a mount costs a rollout

## The problem

The mount process took 385 ms of a standard rollout's 1,450, and had not improved since the baseline. The aim was 120, with `close` still
an acknowledgement and a second mount still never stale.

A rollout's requests, counted in a run of 64:

| `LOOKUP` | `OPEN` | `RELEASE` | `GETATTR` | `READDIR` | `GETXATTR` | `WRITE` | `FLUSH` | Calls to a door |
|---|---|---|---|---|---|---|---|---|
| 1,320 | 470 | 470 | 310 to 690 | 170 | 168 | 87 | 87 | 100 commits, 151 reads, 63 listings |

We had hoped to remove many. Only half of the `GETXATTR`s could go, so the work went into the 120 µs that each cost.

## Figures

`tine bench --rows 20000 --files 100000 --objects 5000 --mount --burst 32 --live 4096 --think 500ms --part N/OF`, with each build as one part of the
same run, on a 32-core virtual machine that other work kept at a load of 40 to 170. One run each; compare only within a row. Milliseconds of
the mount process for a rollout. Rows marked * slept in place of SQL and S3 calls.

| Change | Before | After | Kept |
|---|---|---|---|
| One epoll for the process, where each mount had its own (37ee1c8) | 451 | 475 | No |
| As few processors as the load needs, as on the nodes (a5e367f) | 406 | 255 | Yes |
| Goroutines reused, fetches without one, raw notices, no looking for the next request | 260 | 218 | Yes (4f7fa29) |
| Devices in Go's poller, and looking only after 64 quick requests (fa6af3c) | 218 | 210 | Yes |
| `LOOKUP`, `GETATTR`, `OPEN` and `RELEASE` decoded in place * | 184 | 174 | Yes |
| No closures for each request, one copy of a preloaded file, shared listings in flight * | 174 | 177 | Yes (e0878e5) |
| Always one processor * | 177 | 164 | No: a busy machine needs more |
| Huge pages for the heap * | 182 | 176 | Yes, in `procs.Follow` |
| `GOGC=300` * | 182 | 174 | No: it triples a heap that holds a 256 MiB cache |
| Direct I/O for a file that is being replaced * | 175 | 169 | Yes |
| **All of it**, 64 rollouts | 498 | 197 | |
| **All of it**, 192 rollouts | 358 | 166 | |

In the last run the median read went from 5.2 ms to 2.8, and `ready`'s p99 from 778 to 516.

The process's own epoll had been built because Go's poller woke a second thread for each request. That was the fault of 31 idle processors,
not of the poller. Looking for the next request suits `grep`, but a rollout's bursts are four requests long, and each ended in 100 µs of waiting.

## What is left

Half is the kernel: going to sleep and waking 14%, waking the caller 13%, and the rest of the device's reads and writes. Calls to doors are a
fifth, and no function of ours has 1%. One loop for all devices was not built: it would save the scheduler's share beyond one processor, which the
row above puts at 7%.

| Request | Why it stays |
|---|---|
| `LOOKUP` | One for each name that a fork first meets, nearly half of them directories. The kernel takes names only as answers. |
| `OPEN`, `RELEASE` | Without them every `close` is a `FLUSH` and every first read a `READ`, which is nearly as many. |
| `GETATTR` | Three in four renew a directory's [guard](mount-caching.md#what-expires), so their number follows how long a rollout lasts. |
| The second `READDIR` | No answer can say that a listing has ended. |
| `GETXATTR` at `O_TRUNC` | Refusing it would refuse the user's attributes too. |
| Reads from a door | Nearly all are the machine's first of that file. |

FUSE over io_uring is off unless an administrator sets `enable_uring`, and was not tried. Passthrough still needs `OPEN` and `RELEASE`, which are all that a cached read makes.

## Forks from separate calls

A fork's inherited tree was named by its cut, and every call makes another. It is now named by the newest write of a file in the nearest
ancestor that has one. A removal cannot hide, even once it is reclaimed, because it sets its directory's times. Six forks' `git status`
made 1,338 listings where they had made 6,666, and a burst of 8,192 forks asked for one lineage, where 1,500 had asked for 513.

The first version copied the write's version as the record was set. But a node's own commit gives its records their version afterwards,
in place, so on that node every state of a branch had one name. `TestForksOfAnUnchangedParentShareListings` caught it.

## A cache that suits the machine

A rollout made 118 to 151 reads from a door, and we had taken nearly all for the machine's first of that file. With 100,000 files a cache of 256 MiB is full after about a hundred rollouts,
so many were not. It is now a 64th of the memory. Side by side, over two runs of 192 rollouts, the mount process cost the same (192 and 166 ms before, 195 and 170 after), since
fresh memory has to be faulted in. The median read in the second run fell from 2.9 ms to 2.1. The nodes' and stand-ins' saving was not measured apart.
`GOGC=35` took a tenth off the process's memory and added 5% to its CPU, and was not kept.

The process was also chosen by a branch's list of doors. Three nodes have one list, but seven have many, so each sandbox machine would have run several processes with a cache
each. The benchmark hid that by giving every mount main's doors, which in turn sent a large cluster's file traffic to three nodes. The cluster now has a name in each fork's settings.

## One epoll, in blocking calls

Once PostgreSQL's share had halved, the mount process was a quarter of a rollout, and it did not get cheaper as the rate rose. With several processors, Go's poller readies the mount's goroutine
and then wakes a second thread to take over the polling. The first try at an epoll of our own (37ee1c8) had sat inside that poller, and so kept both costs. Now one goroutine waits in `epoll_wait` itself, answers,
and waits again. Another joins it when eight mounts are waiting, when it has to call a door, or when it has not come back for 2 ms.

640 rollouts at 100,000 an hour on an otherwise idle 32-core machine whose host was busy, one run each, in this order. The nodes, which did not change, show the drift.

| | Mount, ms | Nodes, ms | Ratio | `ready` p99, ms |
|---|---|---|---|---|
| Go's poller | 206 | 337 | 0.61 | 371 |
| One waiter; another hand for every 3 waiting mounts; 2 spare processors | 168 | 303 | 0.55 | 328 |
| Four waiters, 4 spare processors | 192 | 296 | 0.65 | 210 |
| One waiter, a hand for every 8, 2 spare | 139 | 288 | 0.48 | 172 |
| One waiter, a hand for every 3, none spare | 146 | 293 | 0.50 | 176 |
| Go's poller again | 164 | 296 | 0.55 | 150 |

We kept one waiter, a hand for every 8 and no spare processor: about an eighth off. We had expected several waiters to be best, since the kernel then wakes one with no futex between.
But a `RELEASE` is followed at once by the next `LOOKUP`, which woke a second thread for what the first was about to read.
