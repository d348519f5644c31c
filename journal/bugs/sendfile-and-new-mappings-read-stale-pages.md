# `sendfile` and new mappings read stale pages

**Showed.** They gave the old bytes 12 s after another mount's write.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The kernel checks attributes only before `read`, and a recall dropped only those.

**Fix.** A recall drops open files' pages. Without a lease a READ first brings the file up to date, and the mount looks every 50 ms at its open files (`mount/sharedfs/pages.go`).

**Test.** `test/bugs/files/B-sendfile-and-new-mappings-read-stale-pages`

**Cost.** Open files are read again after a recall, and polled while the branch is uncached.

**What is left, or did not work.** Without a lease these calls can still be one look behind, and they do not see a file grow that the mount has open for writing. My first version stopped looking at a file until it was read again, and so missed that an empty one had grown. Closing the rest would take a lease for each page fault, and a recall for each write to main.

**Tried afterwards.** On a branch that is written without pause it [still lags](sendfile-lags-on-a-busy-branch.md).
