# A bucket with a default retention took no write

**Showed.** Every put failed, on a mock that follows the reference of `PutObject`. AWS was not tried.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** S3 wants `Content-MD5` or a checksum with every put that gets a retention. Tine sent one only to replace a locked object.

**Fix.** Every put and part that has no other checksum has `Content-MD5`.

**Test.** `test/bugs/operating/D-a-bucket-with-a-default-retention-takes-no-write`.

**Cost.** An MD5 of all that is put in a real bucket. Write-back and export read an object's contents once more for it.
