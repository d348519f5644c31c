# A listing in a mount showed part of a merge

**How it showed.** In the promise check of seed 74, one listing of a directory of main's had both the old and the new name of a directory that a merge was renaming. With no fault, a listing that began before a merge and ended after it had the old name and all the new ones, on 0.4.0 too. That the check met this very cause is not proved.

**Found by.** The promise check. Whoever fixed it found the second cause, by reading.

**Cause.** The mount declined `OPENDIR`, so a reader had no handle, and each later `READDIR` went on from its cookie in the newest listing. The kernel's cache of entries could mix two listings as well. And a directory of over 2,048 entries is fetched in pages, between which a merge could land.

**Fix.** Each open directory keeps the listing that it began with, and the kernel caches none (`mount/sharedfs/reader.go`). Pages carry two stamps, of the branch's last merge of files and of the directory's names. If both change, the listing begins again (`wire/list.go`), in the Go client too.

**What was weighed.** Preferring the listing that the directory last gave out would not do, since a second reader replaces that. Beginning again at any change of the names would starve the reader of a large directory that is being filled.

**Test.** `test/bugs/files/B-a-listing-in-a-mount-shows-part-of-a-merge`, `TestAnOpenDirectoryKeepsItsListingThroughAMerge`, `TestOnlyAMergeRestartsAListingOfSeveralPages`, `TestAReaderThatGaveUpItsListingTakesOnlyTheSameNames`.

**Cost.** Each listing in a default mount takes at least four requests, where a warm one took none. A warm `find` over 1,035 directories and 10,000 files went from 24 to 180 ms (medians of 15, at a load of 240 on 32 cores).
A mount keeps about a million names for its open directories. Past that the oldest reader gives its listing up, and fails with `ESTALE` if the names then differ. Local mounts are unchanged.

**Tried afterwards.** Removing while listing 3,000 names, changes from this mount and another in mid-listing, rewinding, and `flock` and `fsync` of a directory. All held.
