# What the kernel does not let a mount do

Each of these is a wrong answer that a mount cannot wholly prevent or refuse. The functions are Linux's, in `fs/fuse` unless another file is named.

## `flock` on a directory

`flock(2)` calls the file's `f_op->flock` if it has one, and otherwise `locks_lock_file_wait`, which knows only this mount's inode (`fs/locks.c`). `fuse_init_dir` gives every directory `fuse_dir_operations`, which has no `flock` and no `lock`, and no flag of `INIT` or `OPENDIR` changes that table.
So the call is granted with no request and no notice.

All that a mount hears is `OPENDIR`, which is the same for `flock DIR` as for `ls DIR`. To refuse or to exclude there would bar two mounts from listing one directory. `/proc/locks` shows the lock only once its holder has gone on.

**No fix and no narrow refusal.** `B-flock-on-a-directory-does-not-exclude-other-mounts` stays open. A local mount is right, since no other mount writes beside it.

## `sendfile` of a file that has just grown

`fuse_splice_read` calls `filemap_splice_read` (`mm/filemap.c`) without `fuse_update_attributes`, which `read` calls first. That loop begins by leaving if the position is at or past `i_size`.
So at the size that the kernel has, `sendfile` and `splice` return 0 with no request. No timeout is consulted, and there is nothing to refuse. Passthrough would avoid it, but needs a local file that already has the bytes.

Only the mount process can raise `i_size`, by a reply or by `fuse_notify_store`. So to be right, another client's write could not be acknowledged until every mount with that file open had acted. A mount that is paused or cut off cannot, and writers are promised a wait of 8 s at most.
**For such a mount there is no fix**, unless one stopped sandbox may stop all writers for ever.

**A mount that is running is told in time:** [writers wait for it](announcing-edits.md) after their commit.
A notice stores a byte, which can overwrite a writer's or tear a read, so only a reply will do. That takes a request, and so a path to the file. A process that is not root's, and cannot see its own mount, has none.

## Appends that the kernel cuts

`fuse_direct_io` sends one `WRITE` for each `max_write` bytes or `max_pages` pages, and `fuse_get_user_pages` spends a page on every buffer. `fuse_write_in` has no total and no mark of the last piece. So the first piece of 300 buffers of one byte is, field for field, a whole call of 256 bytes.
The thread's id would let `/proc` tell, but it is zero for a caller outside the mount process's PID namespace. The only other sign is that the call holds the inode's lock (`fuse_dio_lock`), which takes a path to the file to try.

| Case | Outcome |
|---|---|
| With `RWF_DSYNC` | `fuse_direct_write_iter` does not call `generic_write_sync`, so no `FSYNC` follows and each piece must be committed before it is answered. **Refused** from 256 bytes on, the least that a cut piece can be, with `EOPNOTSUPP` and nothing written. The limit was 512 KiB, which let calls of many buffers tear. `O_DSYNC` and `fdatasync` work at any size. |
| Stalled, with no path to the file, after a piece of exactly `max_write` | One buffer is always cut so. **Held** until its sequel, its own process's `close` or an `fsync`, for five minutes at most as with a path. A whole call of just that size delays only a `tine sync` or an unlock while its file stays open. |
| The same, after a shorter piece | **Open.** See below. |

In the last case two histories send the same requests: a call that has returned, and one that is stalled before its sequel. Then the mount is asked to commit, by `tine sync` or the release of a lock.
In the first it must, and in the second it must not. To wait would hang every program that appends under a lock and keeps its log open. To refuse would refuse every append of 256 bytes.
`B-a-stalled-append-of-many-buffers-tears-if-the-mount-process-can-neither-see-nor-make-a-mount` shows it.

## A machine that wakes

A mount's caches stand under a lease, which the shard ends after 8 s of silence. There are three kinds of pause.

| On waking | Before | Now |
|---|---|---|
| Both clocks have run on | Right: the kernel's timeouts and the term have ended. | The same |
| Only the wall clock has, as after a suspension | The kernel answered for the rest of its timeouts, up to 7.5 s, unless something reached the mount process. | That process looks five times a second, and empties the kernel's caches. |
| Neither has, as in a restored virtual machine | **Stale without end.** The next renewal succeeded, and by the mount's clocks followed on from the last. The recall had been dropped with the lease, so the mount never heard of it. The manual promised one term at most. | A renewal names the leases to check whenever the shard's number has changed. It learns of the loss within two round trips of reaching the cluster, and its term ends otherwise. |

`TestAMountWhoseClocksStoodStillLearnsThatItsLeaseHasEnded` fails without the check. No real machine was paused: the tests stand in for the clocks.

What is left cannot be closed. `fuse_permission` and `fuse_update_get_attr` ask the mount only once `fi->i_time` is before `get_jiffies_64()`, and a mapped page is read with no check at all. If the clocks have stood still, the machine's state on waking is the state in which it was paused.
Its next read was rightly answered from the cache had there been no pause, and nothing in it differs. So that read is answered so too, before any message can arrive.
The only ways out are to cache nothing, so that every path's every component is a call to the cluster, or never to end a lease, so that a paused sandbox stops all writers. A [local mount](../docs/local-mounts.md) is the second, by choice, and is never stale.
This breaks the [stated assumption](../docs/guarantees.md#assumptions) that monotonic clocks keep running.

## What a second reader checked

`fuse_dir_operations`, `fuse_splice_read` and `fuse_direct_write_iter` are as described, in Linux's source and in the patches to them. The arguments for directories, appends and a machine that wakes hold.
That for `sendfile` holds for files that are opened with the page cache. A patch of May 2026 sends those without it to `copy_splice_read`, which asks the mount, but it [did not help when tried](bugs/sendfile-misses-that-a-file-has-just-grown.md), and would give up the cache.

## A commit to two SQLite databases, at another path

Each database's journal names the commit's super-journal by its absolute path, and the super-journal names them so. If that path leads nowhere, SQLite takes the commit for finished and rolls nothing back.
With no Tine, a writer was killed between its two databases. After `mv` of their directory they read 1 and 0, and at the first path 0 and 0. A fork gives the same two answers, so it is as a private copy.

| Option | Against it |
|---|---|
| Serve the journals with the path rewritten | The mount would show other bytes than were written, and does not know at which path a caller sees it. Two callers can differ. |
| Refuse to open a journal whose super-journal is not in this mount | The same: a sandbox sees the tree at another path than the mount process does, so valid recovery would be refused. |
| Hold a fork until the commit has ended | A writer that has died never ends it, which is the case above. |

None was built. `tine run` and the sandboxes put every branch at one path, where recovery is right.

A second reader (a model) tried it with SQLite 3.40.1 on ext4, with the case's own writer and `cp -a`. **The verdict holds: a plain copy is torn in the same way.**

| The copy is read | It has |
|---|---|
| At another path, once the original is gone, or has been opened and so recovered | 1 and 0 |
| At another path, while the original still has its super-journal | 0 and 0, by the original's file |
| At the first path | 0 and 0 |
