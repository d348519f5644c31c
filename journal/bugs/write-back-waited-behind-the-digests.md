# Write-back waited behind the digests

**How it showed.** After an attach of 400,000 files, a write to main stayed off its real path while `tine status` and the lag metric said that nothing was due.

**Found by.** An independent test (a model's), in 0.6.1.

**Cause.** Each digest rewrites a ledger record, and write-back took every such record for a path to examine, more slowly than they came. Status read only the first 100,000 keys of main's changes, of any kind.
So another store's changes could blind it too.

**Fix.** A page of digests gives write-back no work, and changes that give none no longer count against the limit until one that does has been found.
One look at each record, which the finder tried, still costs a read for each file, and leaves status as it was.

**Test.** `TestNeitherDigestsNorAnotherStoreHideAWriteOrGiveWriteBackWork`, which counts the paths.
