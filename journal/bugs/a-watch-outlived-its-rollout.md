# A watch outlived its rollout

**Showed.** A [warm mount](../warm-mounts.md) was used again though a process had stayed behind with an `inotify` watch on one of its directories, which would report the names of the next user's files there. No release had it.

**Found by.** Reading, when warm mounts were built.

**Cause.** A watch holds only an inode. The kernel would show that by not forgetting it, but only after its entry had been dropped, and the entries are what a warm mount is for.

**Fix.** Before a mount is kept, the descriptors of each process that was started while it was mounted are read in `/proc`. A watch on its device ends it, as does a process that cannot be read.

**Test.** `TestAMountThatAProcessStillWatchesIsNotUsedAgain`.

**Cost.** On a loaded machine with 2,100 processes, in CPU time, beside 40 ms for the search for containers: 67 ms for a mount that had just been made, and 476 ms for one of 30 s, in which many PostgreSQL backends had started. A pod's mount is spared both.

**A second reading** (a model's) found that this outlasted the 100 ms for which the next command waits for the mount. And one process anywhere with a path too long for `readlink` ended every mount: `TestAPathTooLongToNameIsNoWatch`.
The two searches are now one, which remembers each process's start, and passes over the containers that it waits for anyway. The kernel does not say whether a file system has any watch, so the search cannot be skipped.

| CPU time in ms, three rounds in turn, as the machine went from 2,500 to 3,900 processes | Before | After |
|---|---|---|
| A mount that has just been made | 119, 202, 264 | 22, 34, 32 |
| One of a minute, in which up to 2,000 processes have started outside any container | 252, 735, 1,020 | 141, 245, 488 |

**Left.** Older processes are not read: that machine had 70,000 descriptors. A hostile one can hide its descriptor in a socket, or in a thread's own table. It could as well keep a detached bind, which gives it more. Only a container bounds those.
