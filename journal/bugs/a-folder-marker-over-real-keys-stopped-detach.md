# A folder marker over real keys stopped a detach

**How it showed.** On SeaweedFS, write-back of `photos/` above `photos/cat` reported an outside change.

**Found by.** The tester of the operator's tools.

**Cause.** That server implies a folder, which fails `If-None-Match: *`. It also fails `If-Match`, both with the ETag that it shows and with an empty object's.

**Fix.** Such a put has no condition, once a probe has shown that the server keeps no contents under a key that ends in a slash (`drivers/s3_plain.go`).

**Test.** `test/bugs/operating/D-a-folder-marker-over-real-keys-stops-detach`

**Cost.** A marker that someone else makes during that put gets Tine's content type.
