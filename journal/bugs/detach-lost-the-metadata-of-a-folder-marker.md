# Detach lost the metadata of a folder marker

**How it showed.** With SeaweedFS as the real bucket, main put the empty `private/` with metadata, as s3fs does for a directory's mode. The detach succeeded, and the real marker had none. Tags and `Cache-Control` went the same way.

**Found by.** The tester of [the fix for such a key's contents](detach-lost-the-contents-of-a-key-that-ends-in-a-slash.md).

**Cause.** That fix took every empty marker for safe.

**Fix.** On a server that takes such a key for a folder, write-back also leaves a marker that has anything but a content type.

**Test.** `test/bugs/operating/A-detach-loses-the-metadata-of-a-folder-marker`.

**Cost.** On such a server, each directory that s3fs has made through Tine stops a detach until it is put again without metadata. The probe tries contents only, so a server that drops only metadata would pass it.

**Tried afterwards.** On SeaweedFS, markers from boto3 were written back if bare, or with a content type, the standard storage class, a private ACL, a checksum, or empty or deleted tags. Those with metadata, tags or `Cache-Control` were left, and the detach stopped, also for a tag that was added later. So is each of rclone's directory markers, which carries an `mtime`.
