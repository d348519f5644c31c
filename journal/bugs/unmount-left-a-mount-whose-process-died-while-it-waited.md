# Unmount left a mount whose process died while it waited

**How it showed.** A mount process hung, `tine unmount` waited, and the process was killed. The command said "nothing is mounted", and the dead mount stayed.

**Found by.** A tester of the nodes.

**Cause.** A `statfs` that is under way when a FUSE connection ends gets `ECONNABORTED`. Only `ENOTCONN`, which later calls get, was taken for a dead mount.

**Fix.** `isFUSE` takes both.

**Test.** `test/bugs/files/D-unmount-leaves-a-mount-whose-process-dies-while-it-waits`.

**Cost.** None.

**Tried afterwards.** A tester unmounted 24 default and local mounts, and killed most of their processes, paused or not, before or during the command. No mount stayed, and no synced write was lost.
