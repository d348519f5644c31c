# Detach lost the contents of a key that ends in a slash

**How it showed.** With SeaweedFS as the real bucket, main put an object with contents at `site/about/`. The detach succeeded, and the real object was empty.

**Found by.** The tester of the operator's tools.

**Cause.** That server answers such a put with 200 and the contents' ETag, and makes a folder. No probe covered a trailing slash.

**Fix.** Before the first such put, Tine tries one under its own prefix, and every probe now checks the listed size too. Write-back leaves the object if the server drops contents, so the detach stops.

**Test.** `test/bugs/operating/A-detach-loses-the-contents-of-a-key-that-ends-in-a-slash`.

**Cost.** One probe for each node that writes such an object. Bare folder markers need none.

**Tried afterwards.** On SeaweedFS, contents under a new key or over a marker stopped the detach, which went on once they were deleted or emptied. An export to such a bucket now fails too, without naming the key. One thing broke, as it did before the fix: the metadata and tags of an empty marker are dropped, and the detach succeeds.
