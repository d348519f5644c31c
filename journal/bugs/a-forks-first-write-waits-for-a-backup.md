# A fork's first write waits for a backup

**How it showed.** While the command of `tine backup` ran, a fork that had only read could not write. The wait ended with an error that blamed the pool's size.

**Found by.** The tester of the operator's tools.

**Cause.** A node's first write to a branch's rows is recorded in the branch's shard, which the backup has frozen. Kept answers rest on that record.

**Fix.** The shard's leader lets that record through the freeze. A backup may then lack it, so a restored branch with no recorded writer counts as having several.
Two other ways were weighed and not built. Deferring the record lets another node repeat a stale answer. Marking every branch as having several writers before the freeze ends kept answers for all of them at each backup.

**Test.** `test/bugs/operating/D-a-forks-first-write-waits-for-a-backup`, and `B-a-restore-hides-a-first-write-that-was-made-during-the-backup` for the restore. The second also passed, in four forms, with the restore's distrust taken out. So the need for that rests on reading the code alone.

**Cost.** After a restore, the branches of the backup get no kept answers.
