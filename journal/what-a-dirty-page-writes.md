# What a dirty page writes

**Problem.** The kernel sends a mapping's page whole, and a default mount took that for a write of all its bytes. So a store undid whatever the page lacked: another mount's write, a merge, a reset, or a stalled write of its own mount.
[Earlier fixes](bugs/a-mapping-of-the-last-page-zeroes-appends.md) covered only bytes that were being added to a file's last eight pages.

**The rule.** A dirty page writes only the bytes that differ from its **twin**, and a page with no twin writes nothing. A twin is a copy of what the page would hold if nobody had stored to it.
Other clients, merges and rebases change the file and not the twin. A reset drops the twins.

The kernel does not say which files are mapped, but only a descriptor that reads and writes can dirty a page. So twins are kept while a file has one, and opening the first drops the file's pages.

## What else changes a page

The functions are Linux's, in `fs/fuse`.

| The kernel | What the mount does | Test |
|---|---|---|
| Copies a write to the page, and unlocks that before it sends the write (`fuse_fill_write_pages`). The page may be dropped and read again without it. | If the page was read since the last write, it may hold either value. It is dropped before the write is answered. | `A-a-mapping-undoes-an-overwrite-that-stalls` |
| May send that page ahead of the write. An append lies on another client's, if the kernel learned of that after it chose the place. | The write takes its bytes back out of the stores. Stores past a size that the kernel once had are committed only after a scout has had the file locked. | `TestAMisplacedAppendIsNoStore` |
| Clears the page past its size, and sends the page up to that size (`fuse_send_writepage`). | The rest may hold zeros, and the page is dropped. | None of its own |
| Has a thread that is told a new size clear the page past that, at any later time (`fuse_change_attributes`). | That thread goes on to drop the page, so it is still in the kernel while the page is unanswered. If a page is blank from a size that a thread was told, `/proc` says whether it is. Where it cannot, the zeros are refused and `msync` fails. | `TestTheKernelsClearingOfAPageIsNoStore` |

## Options

| Option | Outcome |
|---|---|
| Open every descriptor that reads and writes past the page cache | Not built. Earlier descriptors, synchronous appenders and kernels before 6.6 would still write through pages, so the table above stays, and each `read` becomes a request. |
| Keep a page's version, and read that again to compare | Not built. A paused mount's version is reclaimed, and that is when it is needed. |
| Twins on the local disk | Not built. A full `/tmp` would stop SQLite. |
| Twins in a sparse file in memory, which the heir holds | It needs no index and no records, but [met the limits on descriptors and on a file's size](bugs/twins-met-the-limits-on-files.md). |
| Twins in regions of the journals' file | Not built. Under a limit on size there is no such file, so a second way would be needed. |
| Twins on the heap, and in the journal | Chosen. Past an eighth of the process's budget, the largest file's pages are dropped, and then its twins. |
| A write for each run of changed bytes | An array of small integers has 512 runs to a page, each an extent. The old code joined runs past 64, and so wrote what lay between. |
| A write with gaps | Chosen. It carries the page and a bit for each byte. The door stores it in one piece, and checks in the commit that the gaps have the file's bytes. If not, it stores a mended copy. |

A wrong guess: the test of clearing first had the file grow, and passed on the old code. Linux 7.3 did not clear at a growth, as the older source does. The test now shortens the file first.

## Figures

Two mounts each had a mapper, a writer and an appender on interleaved bytes of one file, for 30 s. Before, 30 synced bytes were lost in 604 changes. After, none in 458, and none in 538 with the mount process killed every 2.5 s.

The mount process's CPU, in seconds, for two runs on a loaded machine:

| | Before | After |
|---|---|---|
| Write 128 MiB with `O_RDWR` | 0.55, 0.52 | 0.60, 0.57 |
| Read that with `O_RDWR` | 0.27, 0.29 | 0.37, 0.34 |
| Fill a mapping of 64 MiB with integers | 0.63, 0.48 | 1.25, 1.06 |
| 500 commits of SQLite in WAL mode | 0.45, 0.56 | 0.41, 0.40 |

Those twins were in a sparse file. Moving them to the heap and the journal cost this, with another script:

| | Sparse file | Heap and journal |
|---|---|---|
| Write | 0.62, 0.48 | 1.30, 0.63 |
| Read | 0.27, 0.24 | 0.46, 0.35 |
| Fill a mapping | 1.04, 0.45 | 0.98, 1.04 |
| SQLite | 0.36, 0.39 | 0.42, 0.35 |

A test that stores twice to each page of 24 MiB, with 8 MiB for twins, took 8.2 s where it had taken 1.8 s.

## Left

Each was found by reading, and none has been seen.

- A write may have its last page locked, and does not say so. So the mount waits only until the notice that drops that page has slept for 3 ms. If a third thread held the page all that time, and a program then stores the old bytes over the write's before the notice wakes, that store is lost.
  `FUSE_NOTIFY_RETRIEVE` would tell for an overwrite, but stops at the kernel's size.
- A draft that is full is committed with no scout, since the appender may be waiting for the very page that needs the room. A misplaced append in it then lands as a store.
- A thread that was told a size, has asked nothing of the file since, and sleeps for 10 ms on some disk is taken for one that is clearing. Zeros that are stored from that size to the page's end just then are lost.
- A node of 0.6.0 ignores gaps, and writes the whole page as it did.

A local mount has no twins. It is its branch's only writer, and a move drops the stores to any file that it changes.
