# After a restore, old credentials opened new branches

**How it showed.** A fork made after the backup had the id, and so the credentials, of the first fork made after the restore. So had tokens and merges.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The counters were restored as they were, and secrets are derived from ids.

**Fix.** The first start after a restore moves the three counters to the milliseconds since 2026, and begins an epoch. Secrets of ids from then on also depend on the number that the restore gave the cluster, so they differ even if the clock is wrong.

**Test.** `test/bugs/operating/A-credentials-from-after-a-backup-open-another-branch`; `TestTwoRestoresOfOneBackupShareOnlyItsSecrets`

**Cost.** Ids and generated names have eleven digits after a restore. The manifest has a new command, and keeps three numbers for each restore.

**What failed.** Adding a fixed gap would give the same ids to two restores of one backup.

**Tried afterwards.** A backup of 0.4.0, with a real tree, was restored by this release. Its forks, credentials and token worked, merges landed, and a later fork's credentials opened nothing.
