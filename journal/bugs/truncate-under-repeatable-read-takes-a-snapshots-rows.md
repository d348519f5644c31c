# A TRUNCATE under REPEATABLE READ took a snapshot's rows

**How it showed.** A snapshot had none of its 20,000 rows, for good.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The trigger looked its side tables up in the transaction's snapshot, and did nothing when they were newer.

**Fix.** It fails with 40001 then. What was lost before cannot be told from the catalogs.

**Test.** `test/bugs/main/A-truncate-under-repeatable-read-takes-a-snapshots-rows`

**Cost.** That TRUNCATE must be run again.
