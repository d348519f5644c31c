# How a mount caches

## The problem

A second mount of a branch must never answer stale, even if its process is paused, and a warm
`git status` in a 100,000-file tree must take at most twice a local disk's time. These pull apart. The
kernel answers from its caches without asking, so the usual rule is that no kernel timeout outlasts the
lease. The lease is 8 s, a timeout cannot be prolonged, and an agent thinks for longer than that between
commands: every `git status` would look up every file again.

All figures are from a 32-core virtual machine on Linux 7.3 that other work kept at a load of 10 to 180.
Compare them only within a table.

## What expires

With `default_permissions` the kernel checks a directory's attributes before it looks inside, and with
automatic invalidation it checks a file's before a read. So only those two need to expire with the lease:
we call them guards. Names, and the attributes of scanned files, are given for ever. When a lease ends the
mount sends `FUSE_NOTIFY_INC_EPOCH`, which voids every name at once, before it renews any guard. A paused
mount blocks at the first guard on the path.

`BenchmarkRepository`, 100,000 files, the mount's time over the disk's in the same run:

| `git status` | Guards only | Names expire after 1 s (`TINE_MOUNT_NO_EPOCHS=1`) |
|---|---|---|
| Warm | 0.92, 1.23 | 14.1 |
| After 10 s idle | 1.30, 1.43 | 13.0 |
| First in a fork | 14.8, 16.3 | 22.8 |

Epochs need Linux 6.16, so the second column is also what older kernels get, and there a recall waits the
second out. The first run in a fork is one `LOOKUP` for each file either way, and remains the worst gap.

Two ways of invalidating names one by one were worked through, and built only [later](bugs/a-pause-of-the-mount-process-detaches-what-is-bound-inside.md):

- **At a recall, notify every name.** The cost grows with the tree, and the notice needs the directory's
  lock, which a `mkdir` holds while it waits for the other mount's recall.
- **Relist a directory when its guard is renewed, and notify the differences.** The kernel sometimes asks
  for a directory's attributes while holding that same lock, and the request does not say so.

`READDIRPLUS` names no file, except to a [helper](scouts.md). Most listings are not followed by a `stat` of every entry, and it would be a
second way for names to reach the kernel, with its own race against the epoch.

Four faults were planted, one at a time: guards that never expire, no epoch, no dropping of pages, and no
revoking of attributes. `TestSecondMountIsNeverStale` caught each; the first only in its paused cases.

One wrong guess: the mount first probed for epochs before it had answered `INIT`, when the kernel refuses
every notice. Every test passed on the fallback. Only recalls that took exactly a second gave it away.

## The lease

A lease covers a whole branch, because nearly every branch has one mount and no other writer. One renewal
serves all of a process's branches in a shard: 2,000 idle mounts used 40 ms of CPU in 10 s. After a recall
a mount goes uncached for 0.1 s, doubling up to 10 s, so that a mount of main does not make main's writers
wait for a recall each time.

## Round trips

A profile of the rollout's file work showed over a third of the mount's time in Go's scheduler, and
little in its own code: what costs is being woken. A first read was `LOOKUP`, `OPEN`, `GETATTR`, `READ`
and `RELEASE`. Now a small file is stored in the page cache during its first `OPEN`; attributes are given
for ever only after 16 files in a row that nobody opened, since otherwise `OPEN` has to take them back; and
a program that opens three files of one directory has the rest fetched for it.

CPU of the mount process, in µs to open, `fstat`, read and close one of 4,000 files, three runs each:

| | First read | Later reads |
|---|---|---|
| Five round trips | 533 to 654 | 23 to 61 |
| Three, and fetching ahead (kept) | 291 to 315 | 33 to 54 |
| The same, waiting 0.3 ms in `ppoll` before going back to Go's poller | 340 to 350 | 38 to 77 |
| The same, on go-fuse's own server loop | 310 to 346 | 29 to 64 |

We expected `ppoll` to save the scheduler's share. It did not, and was dropped.

Refusing `OPEN` altogether would save more, but the mount could then not tell which files need a guard,
or which must be preserved when they are unlinked.

## Waking less

A later profile of a warm `grep` gave a third of the mount's CPU to the runtime's monitor thread, which each system call woke, and a fifth to
`epoll_wait`. That may be why `ppoll` had not helped: the device stayed in Go's poller, which woke a thread for every request anyway. Now
requests are read and answered with raw calls, the device sits in an epoll of its own that reports it once, and a mount in a burst looks for
its next request for 100 µs. 50,000 files, at a load of 35 to 135, the mount's time in ms:

| | Warm `grep` of 10,000 files | First `git status` | Its CPU |
|---|---|---|---|
| Go's poller | 521 to 1,158 | 2,802 to 4,627 | 2,230 to 2,800 |
| Raw calls, and looking (kept) | 318 to 715 | 1,933 to 2,435 | 1,570 to 2,660 |
| The same, with up to four goroutines on a backlog (b2ff49c) | 528, 3,433 | 2,098, 2,501 | 2,750, 3,200 |

We expected the third to gain, since waking the caller is a quarter of a lookup's cost and needs no lock. It showed nothing on that machine, and was removed.

That epoll has since gone: see [mount-cpu.md](mount-cpu.md).

On an idle machine, with 100,000 files, the warm `grep` then took 5.2 times the disk's time, where 0.1.0 took 12. The first `git status` did not gain:
21 times the disk's, and 13 in a sibling whose listings were cached.

The first `git status` was still a `LOOKUP` for each file. `READDIRPLUS` cannot help, since git calls `lstat` on every file before it lists a
directory, unless the mount process lists its own mount, and a process that is killed while it waits for itself cannot exit. A [helper process](scouts.md) now does.

## Threads

go-fuse's server loop (377c106) blocks several threads in `read` for each mount. Its protocol server on
Go's poller needs none for an idle one. `BenchmarkManyMounts` with 1,008 mounts and 5,000 files:

| | Threads | Resident | Mount CPU for a rollout |
|---|---|---|---|
| go-fuse's loop | 2,688 | 414 MiB | 167 ms |
| Go's poller (kept) | 18 | 107 MiB | 169 ms |

The price was a bug. A timer's goroutine counted as a worker, the last real worker left, and the mount
took that for its end. SQLite's test found it under load; only the kernel's word ends a mount now.

Each branch is a kernel mount of its own, not a directory in one shared mount. Siblings have the same
inode numbers, so on one device `diff` and `cp` would take their files for the same file.

## Writes and locks

Contents wait in a draft until `close` or `fsync`, and so does a creation without `O_EXCL`, which makes
the common write one commit. An exclusive creation cannot wait: two mounts may both hold a lease, and both
would say yes. But `tar` creates exclusively, and paid two commits for each file. Now the oldest of a branch's leases may reserve
a name, and commits it before it lets anyone else write. That delays the acknowledgement to `close`, which a lock file cannot afford, so only
a thread that has just made eight files in a row gets it. Unpacking 1,000 files took 1,174 commits. Against the time to remove the same files, one commit each,
unpacking went from 2.7 times to 1.8, in one run each on a busy machine; the rest is the blob, which must be durable before the commit that points into it. Sending the
two at once would leave a version without contents after a crash, and keeping small contents in the index would take them out of the user's store.

The first version left locks to the kernel, which keeps them within one mount. But two `tine run`
commands on one branch are two mounts, and SQLite would have lost updates between them. Now a mount grants locks
on a file only while it has that file's claim, a record in the branch's shard. A claim expires by the
clock, but nothing rests on that: each commit names the mount's claims, and fails if one has been taken.
Some claims are [shared](open-files.md#shared-locks).

Extended attributes have a price: the kernel asks for `security.capability` before most writes, 1,300 of the 9,600 requests of a build of 200 files.
