# Write-back overwrites a tag that is set just then

**How it showed.** With write-back held between its check of an object and its put, a tag that was set outside Tine was lost.

**Cause.** A put can be conditional only on the ETag, which tags and headers do not move.

**Still open.** No fix was tried: S3 has no such condition.

**Test.** `test/bugs/operating/A-write-back-overwrites-a-tag-that-is-set-just-then`
