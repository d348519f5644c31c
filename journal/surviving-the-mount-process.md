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
- **A process that took over a local mount sometimes served nothing.** The mount went to wait for a scout before any goroutine served devices, which took their count below zero. Kills during resets and rebases showed it.
- **A commit that a kill and a rebase both overtook failed as unknown,** at the first try of that test. The branch that has the handle now is asked.
- **Locks ran out under a storm of kills.** SQLite across two mounts failed three runs of four, with `EIO` or a lock that nobody held. A takeover now renews and drops claims before all else. It then passed five of five, but slowly: with five kills a second, the mounts hardly advance.
- **A directory outlived a killed `tine run`, and a process its mounts,** when another mount namespace had copied the mount. The process now removes the directory once the run's last tenant has gone, which ends the copies too.

## The pause

From `kill -9` until every mount has answered, at a load of 100 to 180 on 32 cores.

| Mounts | Pause |
|---|---|
| One or two, under the seeded comparison; about 900 kills | Medians of 12 to 34 ms. The longest was 1.05 s, in a default mount, which waits up to a second for pages to drop. |
| 1,000 local; 1,000 default | 0.37 s; 0.49 s |
| 18,976 local | 4.7 s |
| 34 local, whose kernel knows a million files | 1.1 to 1.3 s |
| 34 default, likewise | 1.9 to 2.2 s |

So a process takes 8,192 mounts, and the next goes to another. 21,000 mounts took 1.1 GB in all.

| Change, at a million files; three kills each | Before | After |
|---|---|---|
| No collection while journals are read: CPU of the local takeover | 5.8 to 6.3 s | 4.7 to 5.2 s |
| Siblings' files are decoded once: CPU, and memory | 4.7 to 5.2 s; 1.09 GB | 3.0 to 3.6 s; 0.77 GB |
| Names that nobody waits for expire 3 s later: the default mounts' first pause | 1.7 and 8.7 s | 1.9 to 2.2 s |

The last two were measured in one build. The pause still grows with the files, so several million would pass 3 s on a busy machine. To read each journal only at its first request would bound it; that was not built.

## What it costs

CPU of the mount process in ms, old and new in turn, in forks of 30,000 files, at a load of 250 to 450. The share is of one profile's samples that were in the journal's code.

| | Without | With | Share |
|---|---|---|---|
| Local: first scan | 332, 186, 254 | 405, 392, 390 | 6% |
| Local: untar 10,000 files | 2354, 1911, 1777 | 2321, 2687, 2421 | 7% |
| Local: `rm -r` | 366, 315, 418 | 407, 415, 308 | |
| Local: 30,000 small writes | 446, 493, 500 | 415, 536, 500 | 4% |
| Local: 200 MB | 3619, 1576, 1565 | 1424, 1626, 1631 | 12% |
| Default: first scan | 401, 414, 517 | 410, 429, 453 | 3% |
| Default: small writes | 615, 533, 801 | 787, 515, 475 | 4% |
| Default: 200 MB | 1194, 1397, 1168 | 1634, 1502, 1440 | 4% |

The noise is as large as the cost: in a second run the local untar took 4415, 2123 and 2335 without, and 4351, 1758 and 2064 with.
A journal takes about 140 bytes for each file of a local mount, and 220 for each of a default one.

Large writes were dearer at first, for two reasons. Filling 200 MB took 240 ms in new pages, 220 to 265 with `MADV_POPULATE_WRITE`, 140 by `pwrite`, and 13 in pages that had been used; so journals are in blocks that are used again.
That did not help a default mount that knew 30,000 files (2344 to 2984 ms, against 1257 to 1431 with no journal), because it recorded them all afresh every few commits. A rewrite is now followed by a rest.

## Memory

Most of the 14 GB is taken to be the files that mounts remember, and the collector's slack; it was not profiled again. The process now sets the collector's limit, and past three quarters of its budget has the kernel prune what is not in use.
A local mount then forgets each directory that the kernel has, if the branch has it all. To refuse calls at the budget would let one rollout's scan fail the others.

| 34 mounts scan a million files; one run each | No pressure | A budget of 300 MB |
|---|---|---|
| Local: peak resident, and time | 615 MB; 9 s | 417 MB; 14 s |
| Default | 938 MB; 17 s | 357 MB; 38 s |

## What a second reader tried

| Found | Cause | Fix, and test |
|---|---|---|
| **A local mount lost synced writes** if it had shed files for memory and was then killed. Three appends, a kill and a fourth left only the first and the last. | The journal keeps shed nodes until it is rewritten. Having fewer names than links, they were taken for hard-linked files, which stand in for what a listing says. | A node with no name is left behind. `TestAKilledMountDoesNotReviveFilesThatItHadShed` |
| A kill during an upgrade had **two processes take the same mounts over.** | The new program had the whole estate while the old heir lived. | It stands by until that one is dead. `TestOneHeirTakesOverFromAProcessThatIsKilledInAnUpgrade` |
| By reading, a stray `SIGWINCH` did the same. | The heir took a process with no running thread for a killed one. | Each thread must be exiting, or have `SIGKILL` pending. `TestAProcessCanActUntilItIsKilled` |
| Two mounts that truncated a file which both had mapped waited for each other for 121 s, and got `EIO`. | The kernel holds a file's pages back during `truncate(2)`, and each mount had to drop them to take in the other's edit. | A mount does not wait for a file that it is truncating, since the reply carries the size. `TestMountsTruncateAFileThatBothHaveMapped` |
| An `O_DSYNC` append to a file with a dirty mapping hung for ever, in one mount and with no kill. | The call waits for the file's pages to be written, and they waited for the call to end, so as not to split it. | Such pages are written around the draft. `TestSynchronousAppendsMeetAMappingsWrites` |

`TestTheJournalsFormatChangesWithItsRecords` now fails when the code of any record changes. It does not see the fields of what is kept as CBOR.

Nothing was wrong after 100 s with 92 kills, nodes killed, forks, and a budget of 2 MB: appends, renames, hard links, removed files that were open and dirty mappings in both kinds of mount,
and `O_TMPFILE` and a counter under `flock` in default ones. Nor after killing the heir a second before its process.

Left as they are:

- SQLite across two default mounts stayed whole under five kills a second, but 36 transactions outlasted all 150 kills. A default mount answers nothing until it has dropped its open files' pages,
  or a second has passed, and to write a dirty page takes an answer. So with a dirty mapping, as SQLite has, the pause is 1.03 s and not 0.03. To serve first would give the lease back before the pages had gone.
- With the cluster gone, three closes of written files took 60, 120 and 0 s. After a takeover, a file that was merely open for writing took 60 s too, to announce the last process's edits.
  To fail at once after the first minute would drop writes that a slightly longer outage spares.

The same runs showed that [a mapping of the last page zeroed appends](bugs/a-mapping-of-the-last-page-zeroes-appends.md), which needed no kill.
