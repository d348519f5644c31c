# A pause of the mount process detached what was bound inside it

**Showed.** After the mount process was paused for ten seconds, a directory bound inside the mount was gone, so that writes to it would go to the branch. 0.4.0 does the same.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** A mount whose lease had run out had the kernel forget every name at once, and the kernel detaches what is mounted on a name that it drops. A refused commit, a rename during a recall, and a recall that a commit held up did the same.

**Fix.** Names are now expired one by one however a lease ends (`mount/sharedfs/expiry.go`). Callers wait at a directory's guard until its names have expired. One of them may hold the lock that the notices need. So if no notice gets through for 80 ms, the mount compares the names with a new listing, and lets the caller past if all are still true.

**Test.** `test/bugs/files/B-a-pause-of-the-mount-process-detaches-what-is-bound-inside`, and `TestWhatIsBoundInsideOutlastsALostLease`, in which a `mkdir` holds the lock.

**Cost.** After a lost lease, a notice for each name, and calls wait for those of their directory, and for 40 ms at least.

**What is left, or did not work.** The earlier guess, that there is no time for notices after a pause, was wrong: callers can wait. The kernel still drops every name in three cases. A caller has a directory locked for 0.5 s while another client has changed one of the names there; a scan's scout is out; or the kernel has over 262,144 names. The first cannot be helped, since its caller must not pass and the notice cannot be sent. A [bound file](a-recall-detaches-a-file-that-is-bound-inside.md) is another matter.

The kernel's mailing list reports that some kernels after c9ba789dad15 ignore the notice for a name that is absent. Recalls already relied on it. Linux 7.3 heeds it, and no other was tried.

**Tried afterwards.** Another mount removed, replaced, renamed and edited files, hard links among them, while callers looked up, listed and renamed in the directory. In four rounds with a pause past the lease and four without, no answer was stale. Nothing was bound inside.
