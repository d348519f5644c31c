# A restore brought back a revoked token

**Showed.** A token that was revoked after a backup worked again once that backup was restored.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** Tokens are in the manifest, which the restore takes back in time.

**Fix.** A restore revokes every token, by leaving them out as it loads the backup. Nothing narrower is safe: the nodes' directories and all three stores go back too, so no record of a revocation is sure to survive.

**Test.** `test/bugs/operating/A-a-token-that-was-revoked-after-a-backup-works-after-the-restore`.

**Cost.** After a restore the admin must make the tokens again.
