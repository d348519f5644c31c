# A conditional GET said "not modified" after a revert

**How it showed.** A client cached what a merge had brought. After the revert, `If-Modified-Since` gave 304 for good.

**Found by.** The tester of the clients and connectors.

**Cause.** A merge or revert landed an object with the time of its first write, so `Last-Modified` could go back.

**Fix.** An object that lands gets the time of its landing.

**Test.** `test/bugs/assorted/B-conditional-get-says-not-modified-after-a-revert`

**Cost.** An object has another `Last-Modified` in the target than in the source.

**Tried afterwards.** Merges, refreshes, a revert and its revert, over a directory as the bucket, gave no false conflict, and left nothing for a rescan to adopt.
