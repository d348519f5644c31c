# New mounts kept trusting only a replaced authority

**How it showed.** After the cluster moved to a new certificate authority, each `tine run` waited a minute and failed, for as long as one earlier mount lived on that machine.

**Found by.** The tester of the operator's tools.

**Cause.** New mounts joined the shared mount process, which reads the authorities once.

**Fix.** The contents of `SSL_CERT_FILE` are part of that process's name, so new mounts start another. An earlier mount still trusts only what the file held when its process began; the manual now gives the order of steps.

**Test.** `test/bugs/operating/C-new-mounts-keep-trusting-only-a-replaced-authority`

**Cost.** A second mount process while mounts of both ages live.

**Tried afterwards.** Mounts from before and after a change of the file saw each other's writes, and unmounted, and a local one sent its changes. A relative `SSL_CERT_FILE` failed every mount, as it had before the fix.
