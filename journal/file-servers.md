# The tree on a file server

## The problem

The tree's driver was written against a local disk. A review ran it behind a FUSE layer that plays an NFS client's cache of missing names, and read it against nfs(5). No real NFS was run, then or for these fixes.

| Habit of an NFS client | What it did to Tine |
|---|---|
| It remembers for 30 to 60 s that a name is missing | Each node's probe asked for a blob in the directory of the current four seconds, before another node made it. An acknowledged file then gave `ESTALE` in a new fork. Nodes that looked for `.tine/owner` too soon stood aside. |
| It answers `stat` from its cache | The check after reading an original could pass although another machine had written meanwhile. |
| `flock` on a directory is local | Two nodes could swap one path at once. |
| No lease says who has a file open | Write-back deleted a file that a program went on writing. |

## Missing names

| Option | Outcome |
|---|---|
| Require `lookupcache=positive` | A default that is wrong, and an option that someone must know of. |
| Only move the probe | Ends the case that was seen. But write-back also asks whether an original has a copy before another node makes one, and a waiting node asks for the owner record. |
| On a miss, open each directory from the root down, and look again | Chosen, with the probe moved too. A client drops its missing names when it sees that their directory has changed. A hit costs nothing more; a miss costs four opens. |

That rests on the directory's change attribute moving. A server whose times are coarse can hide a second change within one tick, and only the mount option helps there.

Every `stat` that decides something is now `statx` with `AT_STATX_FORCE_SYNC`. A walk still takes the cached answer: it only finds suspects, and a call to the server for each of ten million paths would add hours to an attach.

## Turns

A lock on a regular file reaches the server. A file for each directory would litter `.tine/`, so there is one file, and a path's hash chooses a byte of it. That is also finer than before, when all of a directory's swaps took turns.

## Descriptors that stay open

Neither NFSv3 nor NFSv4 lets a client ask who else has a file open. So the old file has to outlive its writers, and nothing says when they are gone.

| Option | Outcome |
|---|---|
| Keep every old file until detach | Unbounded. |
| Truncate it, and keep the empty file to catch writes | A program that still reads it would get a wrong answer. |
| Take away its permissions, so that late writes fail | Permissions are checked at `open`, and servers let the owner through. |
| Keep each for a day | A file of 100 MB that is rewritten twice a second would take 17 TB. |
| Keep each for ten times as long as it had stood, from two minutes to a day | Chosen. The longer a file has stood, the likelier that something holds it. The old versions of a busy file add up to ten times its size, or two minutes of its writes. |

The first guess was to know a changed file by its tag. But a tag has the inode, and a restored backup would then have scattered every watched file over the tree. So the fingerprint decides.

A second reader found that the watch began by the server's clock and ended by the node's. A node two minutes ahead would have deleted a busy file at once, while clients still held back writes. The time is now read from a file that has just been touched.

What remains is a first write after the watch has ended: see [limits-of-the-stores.md](limits-of-the-stores.md).

## Deleting

One goroutine unlinked for the whole cluster, at 250 a second under EFS's latency. Now 64 directories are worked at once. More goroutines in one directory would gain nothing, since the kernel holds
the directory's lock through each unlink. Blobs that were written within the same four seconds therefore still go one at a time, and only another layout can change that.

## Tests

`internal/blob/nfs_test.go` plays the four habits.
