# Warm mounts

**They were taken out before any release.** The code is in commit 81897738. [The last section](#why-they-were-taken-out) has the reason.

## The problem

A rollout's first scan of a repository took 3 to 8 times a disk's time in a local mount, and [nothing that the mount process does](fresh-forks.md) could bring that to 1.5. The kernel makes an entry, an inode and pages for each file of each mount, and asks for them one at a time.
A mount that had been reset scanned as fast as a disk. So the caches must outlive the rollout, and the hard part is to be sure that nothing else does.

## Figures

Four copies of Go's source in git, 45,912 files, on four cores of a busy virtual machine. Each rollout scans, appends to 100 files, runs `git status` and unmounts. The outputs were equal. Milliseconds:

| | `git status`, with no hook | `rg` | `grep -r` |
|---|---|---|---|
| A disk, five runs | 165–199 | 384–466 | 813–922 |
| A cold mount, one run; the process had the contents | 1,389 | 1,640 | 2,814 |
| A warm mount, four runs | 200–213 | 488–506 | 928–1,013 |

| Change, alone | Mounting, from Python | Checkpoint | Reset |
|---|---|---|---|
| The pool | 107 | 20 | 66–77 |
| Cuts and resets look only at files that were touched; files are compared without reflection | 66 | 16 | 49 |
| A directory that nobody has touched is not compared again; a reset journals only what differs | 44 | 15 | 36 |

The first row was a surprise: a mount that knows many files made every checkpoint and reset slower, by five passes over a map of them. With no mount at all, those two took 6 and 14.

## How to know that the last user has gone

The kernel answers from its caches without asking, so whoever still has a way into the file system would read the next branch. It counts the mounts of a file system, but tells nobody, and at the last it frees the caches.

| Option | Verdict |
|---|---|
| An unmount that is not lazy | Says nothing of copies in other namespaces, which is where containers have theirs. |
| An overlay for each user | A true proof, since its own end can be seen. But it makes its own entries: 2.6 times a disk, and it [breaks promises](local-mounts.md#two-designs). |
| New directories for each user, with the old files linked in | A true proof: the kernel forgets the old root only when nothing below it is held. But each directory costs two listings and about five absent names again, which we put at 0.8 s of CPU for this tree, after every rollout. The next group would not wait for that. Not built. |
| Mounts that are warmed ahead, and used once | Nothing to prove, and all of the CPU. |
| An idmapped mount for each user | Every copy inherits the map, but nothing shows when the last has gone, and it cannot take back what others may read. |
| **A new top for each user, and two searches** | Chosen. |

The file system's root is a lobby, and users get a bind of one directory in it. At the end a scout lists a new top. A directory has only one entry, so the kernel moves each subtree there whole, in one request.
Every descriptor, mapping and working directory holds its mount, and the mount holds the old top. So its `FORGET` proves that all have gone.

It proves nothing of a bind of something deeper. Those in a namespace are found by `listmount`. One in no namespace, which any process with a user namespace can make, cannot be found.
We first meant to wait for the mount namespaces that had a copy, and then for new user namespaces, and a hostile process can step out of either in time. It cannot leave its PID namespace. So a spare waits for every container that was started while it was mounted.

That costs reuse where long containers overlap: a spare waits for its neighbours too, and gives up after 15 minutes. The kubelet unmounts only after a pod has ended, so the CSI driver skips that wait.

A watch holds an inode and no mount, and the entries that are kept hold those inodes too, so no `FORGET` shows it. It is [looked for in `/proc`](bugs/a-watch-outlived-its-rollout.md).

These were left open: a container that is older than the mount, a process outside any container that keeps a detached bind of a subdirectory or hides a watch, and timing.

## What the next branch inherits

The two branches have other credentials, and the last may be gone, so no door can compare them. A reset's passage would have done, but it keeps what it knows of open files and databases, and cares for programs that are running.
Here a new tree takes the nodes, and trusts none: each listed directory is compared with what its own credentials list, and a file stays only if it is that version and nobody has tried to write it. Even a directory's order is a cold mount's.

Siblings [share listings](shared-listings.md), so that is mostly a comparison of pointers. A directory remembers the listing that it matched. Every change of a node is already noted for the journal, and audited, so that note is what voids it.

## The second user

The first figures were too good, because each rollout ended with `git status`. A `READ` makes the kernel doubt the file's access time, and `lstat` always asks for that. So after a rollout that ended with `grep -r`, the next `git status` made a `GETATTR` for each file.
Scouts now list such directories again once the reading has paused for 20 ms, in the branch's time or the spare's.

| `git status`, ms; a disk took 134 to 296 | Second user | Third |
|---|---|---|
| Before | 664; 733 | 155; 215 |
| After, with a second between users | 323 | 267 |
| After, with none | 438; 1,607 | 392; 282 |

The later rows were taken at a load of 80, so they show little more than the direction. A user who comes at once races the scouts, and misses 1.5 times a disk. The test counts requests instead.

## Wrong guesses

- That a mount could be attached after it is served with nobody noticing. A second `tine run` joined it in between, and found nothing there.
- That the scout could finish with its usual `fstat`. The mount refused that, and counted a refusal against the branch.
- That the tests could unmount and expect a spare. Where the root is not shared, any namespace that is made meanwhile has a copy, until the mount point is removed. Runs, sandboxes and the Python client do remove it.

## What stands in the way

- **The first rollouts on a machine are cold**, as are all that outnumber the spares. Storing pages ahead of a scan would save a request for each file. But the kernel does not say that a file is open, and a store that arrives late overwrites what a program has put in a mapping.
  It is safe only for inodes that no program can reach yet, which `git status` has already ruled out.
- **Default mounts** cannot gain so: even warm they take 5 to 7 times a disk's time, for the `OPEN`s and listings that their promises need.
- A branch that is discarded before it is unmounted leaves no spare, since its mount must stop answering at once.

## Why they were taken out

An independent test (a model's) broke them three ways in a quarter of an hour.

| Find | Could it be mended? |
|---|---|
| A hard link crashed the whole mount process when a spare was used again, about once in 400 rollouts. | Yes. |
| An overlay on a subdirectory holds a private clone of the mount, which is in no list. It read every later branch. | By refusing to keep a mount once any overlay has been made since it began, which on a machine with containers is always. |
| `sendfile` and `splice` leave the page cache's own pages in a pipe or socket. The next branch wrote into those pages, and the last one's reader got its bytes. | No. A page could be dropped before a `write`, but the kernel asks nothing before a store to a shared mapping. |

The design had to find every way in which a user can keep hold of a file system, and this was the third time that the list had been thought complete.
The last way needs no process, descriptor or container of the first rollout's. Isolation is the first promise, so the pool went, with the lobby, the searches and the scouts' second listing.

**The cost** is the first table: a rollout's first scan takes 3 to 8 times a disk's time again, as in 036ca80f. What stays is the work on checkpoints and resets, which look only at files that were touched, and the walk ahead of a cold scan.
A rollout that wants warm caches can keep its mount and reset the branch, where the user is the same.
