# Write-back overwrites a tag that is set just then

**How it showed.** With write-back held between its check of an object and its put, a tag that was set outside Tine was lost.

**Cause.** A put can be conditional only on the ETag, which tags and headers do not move.

**Still open.** No fix is possible on a bucket without versions. Whatever Tine reads last, a tag can be set between that read and the put. No condition on the put sees the tag, and the put destroys it, so every answer that Tine gets
is the same as if it had not been set. Another look before the put only narrows the gap. A copy aside, as a tree has, is a read like any other, since it leaves the object in place.

On a bucket with versions, write-back could read the replaced version's tags after its put, and carry them over or list the path as diverged. That is left to try. It needs the right to read old versions,
and would not pass the script, whose server has none. No code was written.

**Test.** `test/bugs/operating/A-write-back-overwrites-a-tag-that-is-set-just-then`
