# A mount process that is killed with its heir never dies, on some kernels

**Showed.** A mount process was dropping a file's pages while a read of them waited for a stalled store. It and `tine mount-heir` were killed. One thread stayed in state D until `umount -f`. With the heir spared, it ends.

**Found by.** Whoever [added the heir](a-mount-process-killed-while-it-drops-pages-never-dies.md), by reading.

**Cause.** The notice waits in the kernel for a read that nobody is left to fail, and its thread keeps the device open.

**Not fixed.** The kernel's own timeout on requests was rejected, since it would end a mount that is only paused. Unmount before killing a control group, or run `umount -f` afterwards.

**Why its case passes.** It began to with no change to Tine. The case still reaches the state: one thread is in D, in `fuse_reverse_inval_inode`. But on a 7.3 kernel its stack shows `invalidate_inode_pages2_range_killable`, which `SIGKILL` ends.
So it is neither rare nor fixed here. A kernel whose `/proc/kallsyms` lacks that function still hangs, and no process is left that could prevent it.

**Test.** `test/bugs/files/C-a-mount-process-killed-with-its-heir-never-dies`, which fails on such a kernel.
