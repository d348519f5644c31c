# A throttled or archived object gave 500

**How it showed.** After eight tries the real bucket's `SlowDown` reached the client as `InternalError`, and so did `InvalidObjectState`. Requests also signed `Accept-Encoding`, which GCS is reported to rewrite.

**Found by.** A review with a small S3 server that gave those answers.

**Cause.** The driver passed the SDK's errors on with no kind.

**Fix.** One middleware gives every call's error its kind, and another sets that header after the signature (`drivers/s3_middleware.go`).

**Test.** `TestBucketsRefusalKeepsItsKind`, `TestArchivedObjectIsRefusedAsOnS3`, `TestAcceptEncodingIsSentAndNotSigned`. GCS itself was not run.

**Cost.** None.
