# A TRUNCATE that lost its inner deadlock stopped the following of DDL

**How it showed.** Later DDL in the same transaction went unfollowed: new tables were missing from forks, and snapshots showed later values.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `tine.hand_over_files` entered Tine's own-DDL mode in `DECLARE`, outside its block's subtransaction, and the handler did not leave it.

**Fix.** It enters inside the block, so the rollback leaves. The audit (`audit.sql`) mends or refuses what was missed.

**Test.** `test/bugs/main/A-truncate-that-meets-a-forks-reader-stops-following-mains-ddl`

**Cost.** Nothing.
