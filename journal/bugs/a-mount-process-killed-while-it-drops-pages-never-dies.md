# A mount process that was killed while it dropped pages never died

**Showed.** With a program reading a mapping on a busy branch, 1 of 14 kills left the process for ever, and its mounts hanging. That was with the fix for [`sendfile`](sendfile-lags-on-a-busy-branch.md), which drops pages more often; before it, none of 14 did.

**Found by.** Whoever fixed the mounts, from a known issue that had no case.

**Cause.** The [earlier fix](killed-mount-process-never-dies-and-hangs-every-mount.md) waits for the reads that have begun. One that begins while the notice is in the kernel holds it up just the same, and the waiting thread keeps the process's devices open.

**Fix.** A second process, `tine mount-heir`, gets a copy of a mount's device before its first such notice. The kernel signals it when the mount process begins to die. It then has the unanswered requests sent again, and fails them, until that process has ended.

**Test.** `test/bugs/files/C-a-mount-process-killed-while-it-drops-pages-never-dies`

**Cost.** One more process for each mount process that has had a recall.

**What is left.** It does not help if both are killed at once, as with a whole control group, or in the moment in which the heir starts. Before Linux 6.9 it cannot reach a request that had been read. `umount -f` ends such a hang. The kernel's own timeout on requests was rejected, since it would end a mount that is only paused, or whose caller waits for a lock.

**Tried afterwards.** A mount process was killed while idle, after recalls. Its helper ended, and the mount failed at once.
