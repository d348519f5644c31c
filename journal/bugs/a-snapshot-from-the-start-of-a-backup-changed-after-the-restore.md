# A snapshot from the start of a backup changed after the restore

**How it showed.** After a restore, a snapshot of a fork showed an object that the fork wrote later. It had been taken just as the backup began.

**Found by.** An independent test (a model's), from reading which commands pass a freeze.

**Cause.** The groups freeze side by side. A cut of a fork settles its tail, and that entry passes the shard's freeze. If the manifest was not yet frozen, its image named a cut beyond the shard's image.
The restored shard gave those indexes to new writes, which the cut then saw. Writers' claims pass too, so by the code they could do the same in earlier releases.

**Fix.** A restored group that lets commands pass skips 2^24 indexes. That also mends backups that exist already.
Freezing the manifest first would not, and would leave the gap open if a repeated step froze it again under a new leader.

**Test.** `test/bugs/operating/A-a-snapshot-from-the-start-of-a-backup-changes-after-the-restore`, which holds the manifest's freeze back. The window is usually milliseconds.
