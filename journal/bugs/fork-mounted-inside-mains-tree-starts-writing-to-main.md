# A fork mounted inside main's tree started writing to main

**Showed.** After another client wrote main, the inner mount was gone and its path led into main.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A new epoch makes the kernel drop each directory entry, and detach what is mounted on it.

**Fix.** A mount inside a default mount is refused, before anything is made there. A recall also no longer begins an epoch (see `getcwd-fails-when-another-client-writes.md`), but a lease that is lost in a pause still must.

**Test.** `test/bugs/files/A-fork-mounted-inside-mains-tree-starts-writing-to-main`

**Cost.** A new refusal. A symbolic link to a mount elsewhere does the same job.

**What is left, or did not work.** Tine cannot refuse what `mount --bind` puts there.

**Tried afterwards.** A mount through a symbolic link into another mount was refused. A directory bound there is still detached after a pause: see [that bug](a-pause-of-the-mount-process-detaches-what-is-bound-inside.md).
