# An upsert failed on an index of a row that it did not insert

**How it showed.** `ON CONFLICT` that found its row failed in a branch, if a non-unique index would fail on the proposed row.

**Found by.** The tester of the fix to indexes on functions.

**Cause.** A branch computed indexes when it checked a row, before it looked for a conflict. That was so for built-in expressions, and [the fix](a-branch-takes-a-row-on-which-an-index-of-your-function-fails.md) extended it to functions and conditions.

**Fix.** The template "compute indexes" in `views/sql/write.sql` runs once no arbiter has found a row. The update of an upsert computes them on its own new row.

**Test.** `test/bugs/merges/D-an-upsert-fails-on-an-index-of-a-row-that-it-does-not-insert`. Thirteen writes each to tables indexed by a function, an expression and a partition's condition gave main's results.

**Cost.** None.

**Not covered.** An update of an unindexed column fails if the index's function has been changed, and now fails on the old row. PostgreSQL's does so only if the update is not HOT. That is open, as `test/bugs/merges/D-an-update-of-another-column-fails-once-an-indexs-function-fails-on-the-old-row`.

**Tried afterwards.** A tester compared some 40 writes with main: upserts, `MERGE`, `COPY`, a move between partitions, a foreign key's action and a table without a key. A branch took and refused the same rows. A row that both repeats a key and fails an index gets the index's error, where main reported the key.
