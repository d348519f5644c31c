# Local mounts

## Problem

In a fresh fork, `tar -x` took 50 to 120 times a local disk's time, `rm -r` 35 and `git checkout` 20. Each `close`, `mkdir` and `unlink` was a replicated
commit, so no tuning of the default mount could reach the goal of 2. A branch that one sandbox works in can acknowledge as a disk does, at `fsync`. But a fork,
a diff or a reader must still see every closed file, at one instant with the rows and objects.

## Two designs

**Write-behind in FUSE** keeps the tree in memory and sends it in ordered batches. **Overlay** puts kernel overlayfs, with an upper on the local disk, over
one FUSE lower that siblings share, and scans the upper for changes. Both speak the same protocol to the cluster. The overlay is in `a39e1e4`, with
`tine bench commands --mounts overlay` and `BenchmarkDesigns`.

The machine was a virtual one of 32 cores with ext4 and Linux 7.3, at a load of 90 to 170 from other work. The commands and mounts ran at `nice -10`, and took turns.
These are medians of three, as multiples of the disk's time, on 10,000 files. The disk's own times varied by half between runs, so read no more than one digit.

| | `git status` | `grep -r` | `tar -x` | `rm -r` | `git checkout` | `npm ci` |
|---|---|---|---|---|---|---|
| The disk, ms | 60 | 264 | 209 | 258 | 930 | 3,968 |
| Goal | 3 | 2 | 2 | 2 | 2 | 2 |
| Write-behind | **4.6** | **4.0** | **5.7** | 1.5 | 1.0 | 0.8 |
| Overlay | 1.6 | 1.7 | 1.5 | **2.9** | 1.9 | 1.2 |
| Write-behind, a second after mounting | 1.9 | **2.4** | | | | |
| Overlay, likewise | 2.3 | 1.9 | | | | |
| The default mount, likewise | 7.4 | 6.5 | | | | |
| Write-behind's `tine sync` afterwards, ms | 3 | 0 | 402 | 66 | 161 | 800 |
| The overlay's | 0 | 0 | 1,188 | 148 | 669 | 1,396 |

A second run, on 3,000 files, had the default mount beside them:

| | `git status` | `grep -r` | `tar -x` | `rm -r` | `git checkout` | `npm ci` |
|---|---|---|---|---|---|---|
| The disk, ms | 32 | 90 | 87 | 60 | 147 | 2,565 |
| The default mount | 4.6 | 7.5 | 174 | 123 | 44 | 2.9 |
| Write-behind | **4.9** | **3.8** | **6.0** | **2.2** | **2.6** | 0.6 |
| Overlay | 1.1 | 1.9 | **6.4** | **2.6** | 1.6 | 0.9 |

| | Write-behind | Overlay |
|---|---|---|
| Appending a byte to 256 MiB; until it is acknowledged | 5 ms; 20 ms | 0.4 to 5.3 s; 6 to 13 s |
| Torn cuts beside a writer of files and rows, of 40 | 0 | 16; 0 if the writer is stopped |
| A fork, then | 25 ms | 35 ms |
| `fsync` | Is a request | Never reaches the lower. Only a process that Tine starts can be given a trap for it |
| Whose writes a cut can hold | Everyone's | Those of processes that Tine knows of |
| Hard links, inode numbers and ctimes | Kept | Lost, as built |

The overlay reads a fresh fork two to four times as fast, and lost all the same. Its first and fourth rows break promises, and nothing in user space mends them: copying up is the
kernel's, and `tine mount` does not start the programs that use it. An upper on a block device that Tine serves would hear flushes and could be frozen, but the scan would
then have to read a file system whose flush it is holding up. That was not built.

So write-behind misses three goals, and is near the line on two. `perf` shows why: half of the mount's time is the kernel waking the caller on another core, and little is Tine's own code. `tar` makes ten
requests for a file: a lookup, a creation, two writes, three changes of attributes, a question about capabilities, a release, and its share of directories.

## Ownership

| Choice | Other options |
|---|---|
| Two records in the branch's shard: the owner, and a desk of requests | A lease that is recalled, as caches have. It lapses when its holder is silent, and a fork would then miss closed files. A connection from the shard's leader to the owner would need rebuilding at every election |
| Ownership ends only by the owner's word or `tine release` | A timeout cannot tell a dead machine from a paused one, and would lose the latter's files silently |
| The mount holds its writers for a cut, may give up after 3 s, and says afterwards whether it did | A hold that the cutter must end stops the sandbox for as long as the cluster is away. A hold with a deadline rests on clocks |
| A writer of the desk rings a bell on the leader | Waiting for the shard's log would wake every owner in the shard at each commit |
| An idle owner rests | At first each read asked. A second mount took over 90 s for 1,000 small files |

## Batches

Names go into a log, and contents wait in drafts until the batch is sealed. A prefix of such a log is not a past state: it can have the rename of a
temporary file, but not its contents. So a batch is never split. It is sealed early instead, at 2,048 records or 7 MiB. A refused batch could never be sent, so the mount
applies the tree's limits itself. That needs the size of a directory that moves, so all below it is listed first. It turned out to give the invariant that
makes the rest simple: a directory that has not been listed is unchanged, and where it was.

The true state at a cut can hold a file that `>` has just emptied. That is exact, but looks torn to anyone used to the default mount, so a cut first waits up to half a second for such files to be closed.

## Fewer requests

The kernel is told to send neither `OPEN` nor `FLUSH`, and keeps everything for ever. Scouts list the tree as soon as it is mounted, and read ahead of `grep`. On Go's own source, 11,500 files:

| Tried | Result |
|---|---|
| A scan's lookup waits for the scout of its directory | `git status` makes 1,900 lookups, not 8,000 |
| Scouts read each file, then `fstat` it, since a read voids the attributes | 22,000 requests for `grep`, twice what it makes alone, and 5.7 times the disk |
| They ask for a directory's files with `fadvise`, and list it again | 4.6 times. Those replies wake nobody |
| Four goroutines answer while scouts are out | No gain that showed at this load. Dropped |
| The mount stores pages in the kernel itself | Not built. With no `OPEN` it cannot know that a file is mapped, and a store would overwrite the program's own |
| The writeback cache | Not built. Writes would reach the mount out of order with renames of other files |

## Wrong guesses

- That `RELEASE` comes for a file made by `CREATE`. It does only until the kernel first hears that `OPEN` is not wanted. Each cut then waited its whole half second, which only the comparison with the overlay showed. `/proc` is asked now.
- That an owner could be given 10 s. The control API gives a fork 10 s too, so clients retried for ever and never heard why. It is 7 s.

## The checker

The scenario `owned` counts a write as made at `close`, so the ordinary model asks for the whole promise. It catches both planted bugs, `skip-owner` and `skip-local-hold`.
Four runs of up to four minutes, with 333,932 operations and 91 faults, found no violation. In the second and third, eight rollouts failed because the scenario itself
wrote an owned branch through the Go client, and was rightly refused. With that mended, none of the fourth's 2,079 did. The checker never kills an owner, since its model has no
lost writes; `TestLocalMountThatIsKilledLeavesAPastState` does.
