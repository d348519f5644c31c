# A store through a mapping undid other writes to its page

**How it showed.** In a default mount, a store to one byte put back the old contents of the rest of its page: over another mount's synced write, a merge, or a stalled write of its own mount. A store from before a reset could land after it.

**Found by.** The stalled write and the races with appends, by work on [an earlier fix](a-mapping-of-the-last-page-zeroes-appends.md). The rest, by the tests for this one (a model's).

**Cause.** The kernel sends a dirty page whole, and the mount committed it whole.

**Fix.** [Only the bytes that were stored are written](../what-a-dirty-page-writes.md).

**Tests.** `test/files/stores_test.go`, `test/bugs/files/A-a-mapping-*`

**Cost.** A copy of each cached page of a file that is open to read and write. Opening it so drops its pages. Filling a mapping takes twice the mount's CPU, and the door reads each page that has several changes.
