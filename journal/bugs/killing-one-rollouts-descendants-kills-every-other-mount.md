# Killing one rollout's descendants kills every other mount

**Showed.** A harness killed a `tine run` with all its descendants. Another rollout's local mount answered `ENOTCONN`, and its `tine run` failed.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The shared mount process has a session of its own, but stayed the child of the `tine run` that started it (`daemon.Start`). The relay process is started in the same way.

**Fix.** Both are started through a process that exits at once, so they descend from no caller.

**Test.** `test/bugs/files/A-killing-one-rollouts-descendants-kills-every-other-mount`.

**Cost.** The first mount starts one more process. Under an init that reaps nothing, the mount process stays a zombie when it ends, as it did after `tine mount`.

**Not done, or wrong at first.** The fix was first put off in the belief that `tine bench` finds the mount process among its descendants. It uses the process's id. A caller that has made itself a subreaper still inherits the process.
