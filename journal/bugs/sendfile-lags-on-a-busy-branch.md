# `sendfile` lags on a busy branch

**Showed.** After 84 of 100 writes in another mount, `sendfile` of a file that was already open gave the earlier bytes.

**Cause.** The kernel asks nothing before `sendfile` or a fault in a mapping. After a recall a mount goes without a lease for a while, and then only looks at its open files every 50 ms.

**Open.** No fix has been built. The one to try: take a lease again before any page is handed to the kernel, so that each write on such a branch waits for a recall.

**Test.** `test/bugs/files/B-sendfile-lags-on-a-busy-branch`, which is expected to fail.
