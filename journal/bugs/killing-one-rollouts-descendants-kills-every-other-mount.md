# Killing one rollout's descendants kills every other mount

**Showed.** A harness killed a `tine run` with all its descendants. Another rollout's local mount answered `ENOTCONN`, and its `tine run` failed.

**Cause.** The shared mount process has a session of its own, but stays the child of the `tine run` that started it (`daemon.Start`). The relay process is started in the same way.

**Open.** Starting it through a process that exits at once should end this. That was weighed and not built: `tine bench` counts it among its descendants, and under an init that reaps nothing it would stay a zombie. With a `tine mount` made first and kept, the same case passes.

**Test.** `test/bugs/files/A-killing-one-rollouts-descendants-kills-every-other-mount`, which is expected to fail.
