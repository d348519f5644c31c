# A move replaces an SQLite database

Up to 0.6.1 a reset or rebase edited SQLite's files under open connections, and [each mount worked out which transactions to refuse](sqlite-across-a-reset.md).
A local mount did that from `/proc/locks`. An independent test (a model's) ran the mount process in a PID namespace of its own, as the CSI driver did.
It saw no lock, refused nothing, and **75 of 75** resets damaged a busy database. Four more cases were open, after 18 bugs had been fixed one at a time.

## The rule

If a move changes any of a database's four files, all become new files. The old ones fail with `ESTALE`. The price is that a connection no longer outlives a change of its database.

| Rule | Verdict |
|---|---|
| Edit in place, and see more: the host's PID namespace | gVisor and virtio-fs keep locks to themselves, and idle connections hold none. |
| Every descriptor of a changed file goes stale | It kills programs that log or map, and SQLite would still reach the new journal by name. |
| Refuse a move while a changed file is open | A server with a log would block every reset. A local mount hears of no `open`. |
| Replace, and take no write until the old database is closed | The prototype: 0 of 85 resets did damage. But one idle connection kept every other writer out for good, and a pool that connects before it closes never recovered. |
| **Replace, give another inode number, and fence only names** | Built. |

## What an old connection can still do

Its descriptors are dead, so only names matter. This is from `pager.c`, `wal.c` and `os_unix.c` of SQLite 3.50.

| By name, it would | After this check | Which now |
|---|---|---|
| Replay or remove a hot journal; open or remove a log | `fstat` of its descriptor, in `pagerPagecount` | Fails |
| Open the journal; remove the log and index as it closes | `stat` of the path, in `databaseIsUnmoved` | Shows another number |
| Remove the journal at a commit | The last write and sync | Fails |

So an idle connection is harmless. The number matters twice: a process shares locks and the index between connections to one `st_ino`. A file keeps its number in the branch,
so the mount shows one of its own, and only while an old database with the true one is open.

What is left is a connection that has passed its check at the move. It may be stopped there for any time, as in a sandbox that is paused for its reset.
It would then write a journal of stepped-over pages, fail at the database, and leave that journal for the next connection to replay. Hence the fence.

| Build of a local mount, with callers hidden | `sqlite_moves.py` |
|---|---|
| No fence | `busy` failed in both runs, within 2 s. One found a corrupt page at its fifth reset. |
| No new number | `changed` fails: a new connection in an old one's process cannot open the database. |
| Both | `busy` found no damage in over 500 resets, about half with callers hidden. Each had eight writers, and every second one had four stopped. |

## When the fence falls

In WAL mode no write is fenced. A connection that is opening could meet the new log only with its process's old index, which is given a version that SQLite refuses.
Only the removal of the log and index is barred, and SQLite ignores that failure.

Otherwise the journal is barred. An idle connection and one that is stopped just before it opens the journal look the same to a file system, but for their locks.

| Falls | Verdict |
|---|---|
| After some time | A stopped process outlasts any. |
| Once the mount has seen the `stat` and the `open` that follows | With callers hidden, one program's `stat` cannot be told from another's. |
| Never, but a journal's pages must match the database's | It parses the journal, and the old connection still overwrites or removes a new writer's. |
| When the old database is closed | Always sound, and needs to see nothing. Kept as the rule. |
| Also once the old database has no lock, and some lock has been seen | A lock on either database shows that these programs' locks reach the kernel. But a connection that leaks with a read lock keeps writers out for good. |
| **The same for write locks only, while old readers are kept from taking one** | Built. |

A default mount grants the locks. For a local one, a scout opens the database before the move, and asks with `F_OFD_GETLK` afterwards, which sees into every PID namespace. It takes a read lock of its own for as long as old readers have theirs.
If the scout fails, or its mount process is killed, the fence stands until the close. An old connection thus keeps others out only while it has a lock that would have anyway.
[Default mounts](replacing-databases-in-default-mounts.md) have a page of their own.

A fenced journal cannot be read either. The kernel keeps a refused write in its pages until it is told, and a new connection could take that for the journal's header.

## Smaller choices

- **Which files.** One that begins with SQLite's header, or beside which another of the four names exists or has been sought. The last covers empty and encrypted databases.
  For those the kernel may not cache the journal's absence, which costs a request for each transaction. A connection that has run no statement [has shown none of these](bugs/an-unused-sqlite-connection-removed-the-new-log.md).
- **The old index** cannot fail, or its programs would die of `SIGBUS`. The prototype blanked it. A reader with `mmap_size` would then miss the log's pages, and take older ones from the database. So only the version changes.
- **Only the index differs.** Any reader moves its marks, so "commit, snapshot, read, reset" would have ended connections to a database that had not changed. The mount keeps its own index, and sends it.
- **`mmap_size`.** A failed fault is a `SIGBUS`, and its request looks like a read's. Where `/proc` shows a fault, it gets the old page, which is consistent with the rest of its transaction.

## Left

- A commit in WAL mode that ends during the move stores a sound header in the old index. The mount drops that page 5 ms after the fault. Until then the process can read from its cache.
- In a local mount, with `mmap_size` and hidden callers, an open transaction dies of `SIGBUS` at its next page.
- Any program's lock on the new database, or in a default mount an earlier one on the old, is taken as proof for the old connection's sandbox too. That is wrong if one mount is used both from gVisor and from outside, and the first is about to open the journal.
  A default mount [knows better](bugs/a-lock-from-outside-felled-a-hidden-connections-fence.md) once that sandbox has written to the database.
- gVisor and virtio-fs were not tried.

## Tests that changed

`test/files/testdata/sqlite_moves.py` runs in both kinds of mount, through takeovers, and with callers hidden. Where a test had the connection go on, its scenario has that fail and a new one be right.

| Retired | Scenario |
|---|---|
| Four cases of busy writers | `busy` |
| Twelve cases of a connection that idles, reads or writes through a reset; `TestOpenSQLiteConnectionsSeeWhatAForkOfTheSnapshotDoes`, `TestAnSQLiteTransactionDoesNotOutliveAReset`, `TestAProcessWhoseIndexAResetRemovedMustCloseAllItsConnections` | `changed` |
| `D-after-a-reset-sqlite-with-synchronous-normal-can-never-write-again`, which is now the rule; `TestCommitsAfterAResetRepeatNoCounter` | `idle` |
| Five cases of equal counters and two snapshots; `TestAnIdleConnectionTellsSiblingsApart` | `sibling` |
| The case of exclusive mode; `TestACutTransactionBringsNothingBack` | `locked`, `changed` |
| `TestATransactionThatOnlyReadsGetsNothingFromAfterAReset` | `changed`, `mapped` |

Three cases, `TestAWriteThatAResetHasBarredIsNotRead` and `TestRealProgramsWorkThroughMoves` now open the database again after an error or a reset. The last no longer compares a database's inode number.

That test had failed once in CI, and the output was not kept. It was not reproduced: with the new local mount, it passed 70 seeds there, and 40 in the earlier default mount.
