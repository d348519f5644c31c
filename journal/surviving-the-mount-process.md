# Surviving the mount process

## Problem

One process served every mount on a machine. Its death failed every rollout there, and lost what local mounts had not sent. At 20,000 rollouts it used 14 GB, which made it
the first choice of the kernel's killer, and it ran out of descriptors at 18,972 mounts.

A FUSE connection lasts while any process has its device, and from Linux 6.9 on `NOTIFY_RESEND` queues the unanswered requests again. So the work is to keep the state:
the kernel's node ids, the writes that were accepted, and which of the requests that come again have had their effect.

## What is kept

| Option | Verdict |
|---|---|
| A table of node ids, and a log of requests to run again | Not built. A replay needs the listings as they were, which the branch no longer has once a batch lands. Each kind of mount would need its own. |
| Send the unsent batches first, and then list again what the kernel knows | Not built. The pause would include up to 256 MiB of upload and a call for each directory. Readdir cookies and removed files would still need a record. |
| Default mounts drop the kernel's names, and fail the next `close` | Not built. That is an error and not a pause, and an epoch breaks `getcwd`. |
| **Record what has changed whenever the mount's lock is let go** | Chosen. Both file systems already keep their state whole at those instants, so one rule serves both, and the journal *is* the lock. A local mount resumes with no answer from the cluster. |

The risk is a change that nobody notes. In tests, `audit-journal` encodes every node at every unlock, and panics at one that differs from its record.

- **Each call once.** The reply to a request that changes anything goes in the same step as its last change. A handler that waits after a change notes how far it came.
- **A local mount's batches once, and never after a release or reset,** took no new code. It resumes as the same owner, and the branch already refuses a number that it has seen, or an owner that it has lost.
- **A default mount's commit** is recorded with its id before it is sent, and is sent again. The dead process's lease is given back first. Otherwise two mounts of one branch would each wait 8 s for the other's.
- **The heir becomes the mount process,** so nothing is started during the pause but the next heir. An upgrade makes the new program the heir, and the old one then kills itself: there is one path, and the tests of kills cover it.
- **All journals are in one sparse `memfd`,** so a mount still takes one descriptor. They are mapped: a `pwrite` would take that one inode's lock for every request of every mount.

## What went wrong

- **The heir died of the signal that told it.** `SIGUSR1` kills a program that has yet to catch signals. Two seeds of two lost their mount when kills came 10 ms apart. It is now `SIGWINCH`.
- **A read of the device can fail a request.** By reading: the kernel does not fault a page in for a process that is being killed. So requests are read into memory that has been touched.

## The pause

From `kill -9` until every mount has answered, at a load of 100 to 180 on 32 cores.

| Mounts | Pause |
|---|---|
| One or two, under the seeded comparison; about 900 kills | Medians of 12 to 34 ms. The longest was 1.05 s, in a default mount, which waits up to a second for pages to drop. |
| 1,000 local; 1,000 default | 0.37 s; 0.49 s |
| 18,976 local | 4.7 s |
| 34 local, whose kernel knows a million files | 1.1 to 1.3 s; with two million, 2.4 to 3.0 s |

So a process takes 8,192 mounts, and the next goes to another. 21,000 mounts took 1.1 GB in all.
