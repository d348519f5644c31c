# `sendfile` misses that a file has just grown

**Shows.** After 48 of 50 appends in another mount, `sendfile` of a file that was already open stopped at an earlier size. It catches up in about 50 ms, or at an `fstat`.

**Found by.** Whoever fixed its [stale bytes](sendfile-lags-on-a-busy-branch.md).

**Cause.** The kernel stops at the size that it has, and sends no request. A recall comes before the write, when the new size is not known.

**Open.** Taking a lease before each page, which was built, does nothing for it. Telling the kernel a huge size at each recall, so that it asks, was built too, and passed the case.
But an `fstat` between two appends brings the true size back, and no recall comes before the second: 12 of 12 still stopped short. The kernel also places appends by that size. So it was taken out.
Two ways to keep the huge size were weighed later, and not built: taking a lease for each `fstat`, and voiding its reply. Under both, `lseek` to the end, which reads the kernel's own size after it has asked, can return the huge one.
A fix needs writers to wait after their commit until such mounts have taken it in, which the protocol has no step for.

**Test.** `test/bugs/files/B-sendfile-misses-that-a-file-has-just-grown`, which is expected to fail.
