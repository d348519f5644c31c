# A serial made an identity set main's keys back

**How it showed.** Main inserted while a fork turned a serial into an identity. After the merge main's inserts failed on duplicate keys.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Sequences were paired by identity alone, so the new one knew nothing of the old.

**Fix.** A sequence that a merge or revert makes is moved past a dropped one that had its name or fed its column. The table is locked before the old position is read. An identity that was dropped and added again now gets its new sequence too.

**Test.** `test/bugs/merges/B-serial-made-identity-sets-mains-keys-back`. `TestMigrationsOfSeveralSteps` compares `pg_dump` and all rows after a merge, its revert, and the revert of that.

**Cost.** A fork that replaces a sequence to start again lower finds main's going on, as after `RESTART`.
