# A relative `SSL_CERT_FILE` failed every mount

**How it showed.** `tine run` and `tine mount` failed with "unknown authority", while SQL worked.

**Found by.** The tester of the fixes to the operator's tools.

**Cause.** The shared mount process starts in `/`, with its caller's variables.

**Fix.** It is given the absolute path.

**Test.** `test/bugs/operating/D-a-relative-ssl-cert-file-fails-every-mount`

**Cost.** None.
