# Claiming a batch of jobs took the square of its size

**How it showed.** `WITH b AS (SELECT … FOR UPDATE SKIP LOCKED) UPDATE … FROM b` took 199 s for 2,000 rows.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The locking query was folded into the join, it seems, and ran again for each row.

**Fix.** That of [for-update-in-a-with-query-locks-too-few-rows](for-update-in-a-with-query-locks-too-few-rows.md): it runs once. 3,000 rows now take 0.85 s.
In a table with no statistics yet the join is still a nested loop, which compares each pair of keys.

**Test.** `test/bugs/migrations/C-claiming-a-batch-of-jobs-takes-the-square-of-its-size`.

**Cost.** None.
