# A repeated merge said that nothing had changed, after it had landed

**Showed.** A merge was repeated under its request id while its source's local mount was paused, and got "owned".

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The source is cut before the request is looked up, and only two errors of that cut led to the lookup.

**Fix.** Every error but "unavailable", which claims nothing, leads to it. Forks share the code.

**Test.** `test/bugs/core/B-repeated-merge-says-nothing-changed-after-it-landed`.

**Cost.** A call that fails before the log now costs one entry there.
