# A fork's first write waits for a backup

**How it showed.** While the command of `tine backup` ran, a fork that had only read could not write. The wait ended with an error that blamed the pool's size.

**Found by.** The tester of the operator's tools.

**Cause.** A node's first write to a branch's rows is recorded in the branch's shard, which the backup has frozen. Kept answers rest on that record.

**Fix.** Still open; only the error now gives the true cause. Three ways were weighed, and none was built. Deferring the record lets another node repeat a stale answer. Marking every branch as having several writers before the freeze ends kept answers for all of them, for good. Letting the record through the freeze looks right, but needs a second queue of proposals in `consensus`, and a restore that distrusts every record.

**Test.** `test/bugs/operating/D-a-forks-first-write-waits-for-a-backup`

**Cost.** None.
