# A key with an empty or dot segment reached another real object

**How it showed.** On a server that cleans keys as paths, deleting the copy `reports//q1` deleted the real `reports/q1`, and `../neighbour/k` was written into another bucket.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The driver sent any key to the server, and write-back took the object that answered for its own.

**Fix.** A key with `//`, `/./`, `/../` or a backslash is looked at, written or removed only after a probe under `.tine/` has shown that the server keeps that part. A key above or below another has a probe too. Otherwise the path is marked, with the reason.

**Test.** `test/bugs/operating/A-a-key-with-an-empty-or-dot-segment-deletes-another-real-object`; `TestS3Driver`, on SeaweedFS

**Cost.** One probe of each kind for each process that meets such a key.

**What failed.** I first took a listing with the key as its prefix for proof that it exists. SeaweedFS echoes the prefix that it has cleaned.
