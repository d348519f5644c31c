# A record longer than a message stopped restores and refills

**Showed.** After one `fork --count 10000` with 32 long labels, a backup succeeded and could never be restored. For an hour, no node with an empty disk could be refilled.

**Found by.** An independent test (a model's).

**Cause.** The call's outcome is kept for retries, as one record with a copy of the labels for each fork: 80 MB. Snapshots and backups never split a record. A message holds 64 MiB, and a restore took a longer frame for damage.

**Fix.** A value of over 4 MiB travels in parts, in snapshots and in backups, whichever release stored it. A restore reads a frame of any length, so the backups that were refused are good. An outcome keeps its forks' labels once. To bound each kind of record instead would have left those that are already stored.

**Cost.** A backup reads a long value once for each of its parts. Snapshots and pages have one more field.

**Test.** `TestAValueLongerThanAMessageIsBackedUpAndSent`, `TestAFrameLongerThanAMessageIsRead`, `TestAForksLabelsAreRememberedOnce`, and the two cases `operating/*-a-large-fork-call-*`.
