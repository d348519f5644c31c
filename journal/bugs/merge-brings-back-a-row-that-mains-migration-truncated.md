# A merge brought back a row that main had truncated

**How it showed.** After a widening and a TRUNCATE in one transaction, a fork's update landed with no conflict.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Side tables made in the running transaction recorded no removal, though earlier forks merge by those that succeed others.

**Fix.** `tine.is_known` is true of those too, for truncation, detaching and attaching.

**Test.** `test/bugs/main/A-merge-brings-back-a-row-that-mains-migration-truncated`

**Cost.** Such a TRUNCATE copies the table a second time.
