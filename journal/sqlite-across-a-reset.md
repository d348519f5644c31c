# SQLite across a reset

This was the design up to 0.6.1. A move now [replaces the database](replacing-sqlite-databases.md), which ends all that is under "Left".

To SQLite a snapshot is a disk after a crash, from which it recovers. But its processes outlive a reset, with their locks, caches and half-made transactions.
An independent test found five ways in which that went wrong, three of which corrupted or lost commits under a transaction that spanned the reset.

## The rule

A transaction that has its lock at a reset changes none of its database's files until it has ended. It cannot remove the journal or log either, which are now the snapshot's.

SQLite's locks are known by their bytes (`files/mount/sqlite`). The rule is not for every lock: a daemon holds one for as long as it runs, and the manual promises that it can go on writing.

## A default mount

It grants the locks, and so marks those that a reset cuts. It voids all of the database's drafts, whenever they were begun.

In WAL mode, SQLite looks at the index's header again after it takes a lock. So the mount empties the index before the first lock that follows the last cut writer.
Before the first read lock it gives the rebuilt header a random counter, so that every connection drops its cache.

| Considered, and not built | Why not |
|---|---|
| Write a fresh header only if the log is empty | A reader that met the emptied index would keep its wrong pages after a second reset to one snapshot. |
| Build the whole index in the mount | It repeats SQLite's recovery, where the counter needs only the header's checksum. |

## A local mount

The kernel grants its locks, and `/proc/locks` lists them. Taking them over would need a request at every `close`, which this kind of mount exists to avoid.
A list cannot tell a lock that was kept from one that was taken again. So a transaction has ended once its process is seen with no lock, or has had a write refused and [has rolled back](bugs/a-refused-sqlite-transaction-wrote-its-old-pages-back.md).
The mount then spoils the index's header, since a store to that cannot be refused.

The first attempt refused only writes, and spoiled the header only after the reset had returned. With four busy writers, a new connection read "malformed" after 2, 3 and 6 resets, though a fork's copy was sound.
With the `fsync` that spans the reset refused too, and the header spoiled before the reset returns, three runs of 28 s passed.

The rule was not enough by itself: [a refused write stayed in the kernel's pages](bugs/a-refused-write-could-be-read.md).

## Left

These have open cases in a local mount, which hears of no lock and of no cached read:

- Outside WAL mode, an idle connection keeps its cache or schema if a move brings a counter that it last saw. A default mount [shows it an alias](bugs/an-idle-sqlite-connection-met-its-counter-again.md).
  A local one could show that between SQLite's lookups of the journal and of the log, which has not been built. It would need `/proc/locks` for each transaction, which took 23 to 39 ms after a pause.
- A transaction that only reads can see both sides of the reset. A default mount [refuses its reads](bugs/an-sqlite-reader-saw-both-sides-of-a-reset.md).

These were only read, and are of a local mount:

- Nothing is refused if the mount process cannot see the program.
- One refusal stands for a whole process. So it does not stop a second thread's checkpoint or transaction.
- A writer that stalls through the reset after its last request can put the old header in the index. Readers believe that until the mount next looks.
- A spoiled index is not given a counter once it is rebuilt. So after two resets that each cut a writer, to snapshots with empty logs, an idle connection can keep its cache.
