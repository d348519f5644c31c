# A key with an empty or dot segment reached another real object

**How it showed.** On a server that cleans keys as paths, deleting the copy `reports//q1` deleted the real `reports/q1`, and `../neighbour/k` was written into another bucket.

**Cause.** The driver sent any key to the server, and write-back took the object that answered for its own.

**Fix.** A key with `//`, `/./`, `/../` or a backslash exists only if a listing shows that very key. One is written only after a probe under `.tine/` has shown that the server keeps that part. A key above or below another has a probe too. Otherwise the path is marked, with the reason.

**Test.** `test/bugs/operating/A-a-key-with-an-empty-or-dot-segment-deletes-another-real-object`

**Cost.** A listing for each look at such a key, and one probe of each kind for each process.
