# `DO NOTHING` passed a row that had changed since its snapshot

**Showed.** At `REPEATABLE READ` in a fork, it skipped its row where PostgreSQL fails with `40001`.

**Found by.** An independent test of SQL (a model's).

**Cause.** It asked only whether the snapshot had some row with that value.

**Fix.** It compares the rival's version too.

**Test.** `sql/B-do-nothing-at-repeatable-read-passes-a-row-that-changed-since-its-snapshot`.

**Cost.** One more look for each skipped row, above `READ COMMITTED`.
