# The last check blames a merge for an engineer's TRUNCATE

**How it showed.** While a job on main truncated one table, and granted and revoked on another, merges that gave a third a check were refused: "the merge would remove or reset its contents".

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The check took whatever the merge had locked for the merge's doing. One that brings code grants its stand-in every table, which on PostgreSQL 18 locks each for reading.

**Fix.** Only the locks that DDL takes count.

**Test.** `test/bugs/migrations/D-last-check-blames-a-merge-for-an-engineers-truncate`.

**Cost.** None.
