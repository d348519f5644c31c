# A failover after a failed backup was refused

**Showed.** For a minute after a backup's command had failed, a promoted standby that had every commit was refused until `tine.accept_recovery()`.

**Found by.** An independent test (a model's).

**Cause.** Commits go without a witness during a backup, and no promotion is trusted meanwhile. That lasted a minute from each renewal, and only a successful backup ended it sooner.

**Fix.** Every backup ends it as it finishes. It lasts 15 s from a renewal, for a client that is killed.

**Cost.** If renewals fail for 15 s, commits that need a witness wait until the next one, or the thaw.

**Test.** `test/bugs/operating/D-a-failover-within-a-minute-of-a-failed-backup-is-refused`.
