# A snapshot showed a later row once its table was truncated

**How it showed.** The row had been committed after the snapshot.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The copy dated each row by its key's last record, which under a deferred key need not be its writer's.

**Fix.** It prefers the record with the row's own xmin, as the recorder does.

**Test.** `test/bugs/main/B-snapshot-shows-a-later-row-once-a-table-with-a-deferred-key-is-truncated`

**Cost.** A rewrite in between stamps every row, and then only the order is left.
