# `sendfile` misses that a file has just grown

**Shows.** After 48 of 50 appends in another mount, `sendfile` of a file that was already open stopped at an earlier size. It catches up in about 50 ms, or at an `fstat`.

**Found by.** Whoever fixed its [stale bytes](sendfile-lags-on-a-busy-branch.md).

**Cause.** The kernel stops at the size that it has, and sends no request. A recall comes before the write, when the new size is not known.

**What failed.** Taking a lease before each page, which was built, does nothing for it. Telling the kernel a huge size at each recall, so that it asks, was built too, and passed the case.
But an `fstat` between two appends brings the true size back, and no recall comes before the second: 12 of 12 still stopped short. The kernel also places appends by that size. So it was taken out.
Later it was built again, with a lease for each `open` and `fstat`. That passed the case, also with an `fstat` between appends, and from the old end of the file: none of 36 stopped short, against 31.
But `lseek` to the end reads the kernel's own size after it has asked. During 150 appends it gave a size that was 1 GiB too large 197 times in 570,094, and without the change never. That is a worse answer to a commoner call, so it was taken out.
Opening every file to bypass the page cache was built too, since a patch to Linux of May 2026 has `sendfile` ask the mount in that case. On 7.3, 11 of 12 still stopped short.
At or past the size that it has, `filemap_splice_read` returns before it calls the file system, so there is no request to refuse.

**Fix.** Writers [wait after their commit](../announcing-edits.md) until such mounts have taken it in.

**Test.** `test/bugs/files/B-sendfile-misses-that-a-file-has-just-grown`, and `test/files/growth_test.go`.
