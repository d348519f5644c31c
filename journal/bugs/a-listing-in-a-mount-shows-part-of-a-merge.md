# A listing in a mount shows part of a merge

**How it showed.** In the promise check of seed 74, one listing of a directory of main's had both the old and the new name of a directory that a merge was renaming. With no fault, a listing that began before a merge and ended after it had the old name and all the new ones, on 0.4.0 too. That the check met this very cause is not proved.

**Found by.** The promise check.

**Cause.** By reading: the mount declines `OPENDIR`, so a reader has no handle, and each later `READDIR` goes on from its cookie in the newest listing (`mount/listing.go`). POSIX allows that beside a rename, but no reader is to see part of a merge.

**Fix.** Still open; it was found too late to try one. Preferring the listing that the directory last gave out would not do, since a second reader replaces that. Each reader needs a handle that keeps its own, and the kernel's cache of entries must not mix two.

**Test.** `test/bugs/files/B-a-listing-in-a-mount-shows-part-of-a-merge`, which is expected to fail.

**Cost.** None.
