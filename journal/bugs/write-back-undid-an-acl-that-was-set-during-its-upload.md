# Write-back undid an ACL that was set during its upload

**Showed.** An object that was closed to the public while write-back was uploading its next version became public again. An annotation of that time was dropped.

**Found by.** An independent reader (a model).

**Cause.** Both were read once, before the upload. The look near its end saw only headers and tags.

**Fix.** That look reads them too. With another ACL the upload is broken off and repeated, and with an annotation it is refused.

**Left.** S3 has no condition for either, so the last moment stays, as it does [for tags](write-back-overwrites-a-tag-that-is-set-just-then.md).

**Cost.** Two more requests for each replacement of 256 KiB or more.

**Test.** `TestWriteBackKeepsAnACLOrAnAnnotationThatIsSetDuringItsUpload`.
