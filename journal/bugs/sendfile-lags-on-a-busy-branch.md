# `sendfile` lagged on a busy branch

**Showed.** After 84 of 100 writes in another mount, `sendfile` of a file that was already open gave the earlier bytes.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The kernel asks nothing before `sendfile` or a fault in a mapping. After a recall a mount goes without a lease for a while, and then only looked at its open files every 50 ms.

**Fix.** The mount takes a lease again before it gives the kernel a page (`mount/sharedfs/pages.go`). A read that arrives during a recall may be what the recall waits for, so it is answered after 2 ms, and the pages are dropped again. So that plain reads need no lease, a file that is opened for reading on a busy branch bypasses the page cache.

**Test.** `test/bugs/files/B-sendfile-lags-on-a-busy-branch`

**Cost.** Large, for a branch that is written while another mount maps, runs or sends its files, or reads them through a descriptor that can write or was opened in calm. Each write then waits for a recall, which drops all those pages. One program kept reading a mapping of 64 MiB for 8 s, while another mount wrote another file every 20 ms. At a load of 100 on 32 cores, one run each:

| | Before | After |
|---|---|---|
| A write, at the median | 4 ms | 64 ms |
| Passes over the mapping | 315 | 19 |

**What is left, or did not work.** [Growth](sendfile-misses-that-a-file-has-just-grown.md) is still seen late. So are changes to pages that the mount itself wrote without a lease, and any change while its process is paused or can get no lease for a second, as when a local mount is at work. The first version made it [more likely](a-mount-process-killed-while-it-drops-pages-never-dies.md) that a killed mount process hung.
