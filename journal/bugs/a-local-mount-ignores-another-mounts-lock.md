# A local mount ignored another mount's lock, and an update was lost

**How it showed.** A program in a default mount held a lock while a local run changed what it guards. Once that had left, the program wrote over the change.

**Found by.** An independent review of the design (a model's).

**Cause.** A local mount's locks are its kernel's, and the other's claim outlasted it.

**Fix.** Each commit of an owner removes all claims, so their holders' writes fail until they unlock. Removing them when the branch is taken would miss a lock that is taken later, and would break locks for a run that only reads.

**Test.** `test/bugs/files/A-a-local-mount-ignores-another-mounts-lock-and-an-update-is-lost`

**Cost.** A scan of an empty range in each commit. A lock is lost even if the local mount wrote other files, since nothing says which files it guards.
