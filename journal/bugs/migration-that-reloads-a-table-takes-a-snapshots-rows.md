# A rewrite, update, TRUNCATE and reload erased the history

**How it showed.** A snapshot's table was empty for good.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Doubts are keyed by file and place. A file that is new in the transaction is truncated where it is, so reloaded rows matched the doubts and took the true records back.

**Fix.** `tine.before_truncate` deletes the transaction's doubts for the file.

**Test.** `test/bugs/main/A-migration-that-reloads-a-table-takes-a-snapshots-rows`

**Cost.** Nothing.
