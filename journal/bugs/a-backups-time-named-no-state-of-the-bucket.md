# A backup's time named no state of the bucket

**Showed.** The manual's script recorded `date` for a versioned bucket. Taken back to that second, the bucket was refused as newer. Taken back to just before it, it lacked an acknowledged object.

**Found by.** An independent test of the operator's tools (a model's).

**Cause.** S3 dates versions to the second, and the whole freeze could lie inside one. The script also read the operator's clock, and not the bucket's. And it gave every restore point one name, at the first of which PostgreSQL stops.

**Fix.** `tine backup` reads the bucket's clock from a reply's `Date`. It starts the command two seconds after the freeze by that clock, and thaws once that has passed the command's last second. The script's names have the time in them.

**Test.** `test/bugs/operating/A-the-manuals-backup-script-names-a-time-to-which-no-bucket-can-be-restored`, `TestABackupsSecondsLieWithinItsFreezeByTheBucketsClock`.

**Cost.** With a real bucket a backup holds the cluster for two or three seconds more, plus the clocks' difference. Past a minute's difference it is refused.
