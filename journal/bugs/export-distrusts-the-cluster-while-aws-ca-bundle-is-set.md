# Export distrusted the cluster while `AWS_CA_BUNDLE` was set

**How it showed.** With that set for another bucket, `tine export` failed with "unknown authority".

**Found by.** The tester of the operator's tools.

**Cause.** It opened Tine's own S3 door with the user's AWS settings.

**Fix.** The door's client takes none of them.

**Test.** `test/bugs/operating/D-export-distrusts-the-cluster-while-aws-ca-bundle-is-set`

**Cost.** None.

**Tried afterwards.** An object of 30 MB was exported whole with a missing profile, a missing bundle and FIPS endpoints set. With the wrong authority in `SSL_CERT_FILE` the export was refused.
