# Write-back overwrites a tag that is set just then

**How it showed.** With write-back held between its check of an object and its put, a tag that was set outside Tine was lost.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** Nothing that replaces or removes an object can depend on its tags. By S3's reference:

| Means | Why not |
|---|---|
| `If-Match` on a put, a copy, the end of a multipart upload, or a delete | It takes only the ETag, which follows the contents. |
| The conditions on time and size, and `RenameObject` | They are for directory buckets, which have no tags. A copy's conditions on its source take the ETag or the time, and tagging moves neither. |
| A policy with `s3:ExistingObjectTag` | The user guide excludes it for puts and deletes ("Tagging and access control policies"). |
| Object Lock | It does not keep tags from being set. |

**Still open, and no fix is possible without versions.** Take any run in which Tine replaces the object, and add a tagging call just before the request that does so. No condition sees the tags, so the request succeeds, and it destroys them. So every answer that Tine gets is as before, and it cannot act otherwise. The only safe course is never to replace an object.

With versions nothing is destroyed: the tags stay on the replaced version. Tine could find them there afterwards, but could do no better with them. Copying them to the new version would mark contents that their author never saw, as with `scan=clean`. Deleting its own version would destroy tags set on that one meanwhile. Neither was built.

**Narrowed.** The gap included the copying of the original, which can take minutes. Write-back now looks again after that (`TestWriteBackLeavesAnObjectThatIsRelabeledWhileItIsPreserved`), at the cost of one more `HEAD`.
It also included reading all the new contents for their digest, asking for the ACL, and the parts of an object over 5 GiB. Write-back now looks once more just before the one request that replaces the object
(`TestWriteBackLeavesAnObjectThatIsRelabeledJustBeforeItsUpload`), for another `HEAD`. Only that request is left, and the case now sets its tag during it.
Sending every object in parts would shorten it, but changes the object's ETag.

**Narrowed again.** That request can carry 5 GiB. A server applies no put before it has the whole body, so for 256 KiB or more the last 4 KiB are now held back for one more `HEAD`, and never sent if the labels have changed
(`TestWriteBackLeavesAnObjectThatIsRelabeledDuringItsUpload`). What is left is the time from that look until the server has applied the put, and an attempt that is repeated after it.

**Checked again.** The request types of the SDK, and S3's guide to conditional writes, have no condition beyond those above.

**Test.** `test/bugs/operating/A-write-back-overwrites-a-tag-that-is-set-just-then`

**Tried afterwards.** The tests of the moments that are fixed passed twenty times, and the case still shows the one that is not.
