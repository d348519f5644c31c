# A multipart upload ignored tine-unpack

**How it showed.** It unpacked nothing, and overwrote its key.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Only `PutObject` looked at the header.

**Fix.** Every other request that describes an object refuses it. An archive without its end blocks is refused too.

**Test.** `test/bugs/operating/B-unpack-is-ignored-in-a-multipart-upload`

**Cost.** Nothing.
