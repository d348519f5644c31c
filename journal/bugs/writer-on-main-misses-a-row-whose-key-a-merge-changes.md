# A writer on main missed a row whose key a merge changed

**Seen.** A client that locked a row by another column found none while a merge changed that row's primary key.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The change lands as a delete and an insert, and whoever waits at the deleted row skips it.

**Fix.** Such a merge locks the table, so that writers wait there and then see the new row. It knows a change of key by the mark on the deletion: see [the half of an update](keyless-choice-of-theirs-deletes-the-row.md).
A revert has no marks, and locks each table in which it both deletes and inserts.

**Test.** `test/bugs/merges/A-writer-on-main-misses-a-row-whose-key-a-merge-changes`.

**Cost.** One more query for each keyed table that a merge writes to main, and main's writers of the table wait for such a merge. A key that a fork changed under 0.4.0 has no mark.
