# A new mount hung for ever if its process died in the greeting

**How it showed.** `tine mount` succeeded, the heir took over, and every call then waited in the kernel.

**Found by.** An independent test of the mounts (a model's).

**Cause.** An heir has the kernel send unanswered requests again, by a notice. The kernel takes no notice until `INIT` has been answered, so it never sent that one.

**Fix.** The heir answers `INIT` itself, from the journal. A process can die between reading that request and recording it, so it is read straight into the journal's memory.

Answering before the mount is reported as made would not have been enough: the caller hands the same device to the heir, and would have had to fail.

**Test.** `TestAMountAnswersThoughItsProcessDiesInTheGreeting`, `test/bugs/files/C-a-new-mount-hangs-for-ever-if-its-process-dies-in-the-greeting`

**Cost.** None.
