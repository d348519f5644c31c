# A pause of the mount process detaches what is bound inside it

**Showed.** After the mount process was paused for ten seconds, a directory bound inside the mount was gone, so that writes to it would go to the branch. 0.4.0 does the same.

**Cause.** A mount whose lease has run out has the kernel forget every name at once, and the kernel detaches what is mounted on a name that it drops.

**Open.** No fix has been built. Names are expired one by one after a recall, but after a pause there is no time for that before the next reply.

**Test.** `test/bugs/files/B-a-pause-of-the-mount-process-detaches-what-is-bound-inside`, which is expected to fail.
