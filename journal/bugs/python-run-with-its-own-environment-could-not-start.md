# Python's run could not start with an environment of its own

**How it showed.** `run([...], env={"A": "1"})` raised `FileNotFoundError: 'tine'`, although that was on the caller's `PATH`.

**Found by.** A tester of the clients. The other three ways to fail were found by reading, and then shown by the tests.

**Cause.** `env` is meant for the command, but `tine` runs in it too. So `tine` was not found, did not find `fusermount3`, searched nowhere for the command if there was no `PATH`, and lost `SSL_CERT_FILE`.

**Fix.** The caller's `PATH` finds `tine`, and the caller's authority is passed on unless `env` names one. `fusermount3` is also looked for in `/bin`. With no `PATH`, the command is looked for in `/bin` and `/usr/bin`, as `subprocess.run` does.

**Test.** `test/bugs/assorted/D-python-run-with-an-environment-of-its-own-cannot-find-tine` and `-distrusts-the-cluster`; `TestFusermountIsFoundWhateverThePath`.

**Cost.** None.

**Tried afterwards.** An empty `env`, an empty `PATH`, names as bytes and the case with TLS held. For a user other than root, `fusermount3` was found with no `PATH`, but the mount itself was not tried: `/dev/fuse` was closed to that user.
