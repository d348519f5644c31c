# The first sandbox's end killed every other mount

**Showed.** A rollout in its own PID namespace ended, and another's mount answered `ENOTCONN`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The shared mount process lived in the namespace and control group of whoever had started it.

**Fix.** Its socket is named by the caller's PID, user and cgroup namespaces and control groups as well. `tine run` gives its lease or its branch back before it exits, since the process may end with it.

**Test.** `test/bugs/files/A-first-sandboxs-end-kills-every-other-mount`

**Cost.** Sandboxes that are isolated in this way no longer share a cache. To share one, mount from outside and bind the directory in.

**Tried afterwards.** Killing the first rollout with all its descendants, in one namespace, still ends the other's mount. See `killing-one-rollouts-descendants-kills-every-other-mount.md`.
