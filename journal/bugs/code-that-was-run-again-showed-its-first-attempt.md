# Code that was run again showed its first attempt

**Found by.** Reading. Earlier fixes had left these open.

**Cause.** A fork runs a statement again after a lost race, or when its code comes to a schema change. A rollback does not undo everything.

| Showed | Fix |
|---|---|
| A seeded `random()` skipped values after a lost race, or after a function's `SET seed`. | In a seeded session, a statement that may draw is never run again: `40001` for a race, and `0A000` for a schema change. The code that counted draws and replayed them is gone. |
| A `setval` was applied twice if the branch was forked between the attempts, or if its old value was not known. | It is run again only if every `setval` has been taken back, and otherwise fails with `40001`. |
| A procedure's `DEFAULT now()` was an earlier attempt's, after a `ROLLBACK` or beside a literal `'now'`. | The change first compares the transaction's time with the one that its default read, and is refused if they differ. |

**Not chosen.** Never running code again after any `setval`. Migrations do set a sequence and alter a table in one block, and where the `setval` is taken back the answer is exact.

**Test.** `TestWhatNoRollbackUndoesIsNotRepeated`, `seeded_random.sql`

**Cost.** `sql/D-code-that-may-draw-from-a-seed-cannot-change-the-schema`. `seeded_random.sql` now expects refusals where it expected replayed values. It replaces two cases, `sql/B-a-seeded-random-skips-values-in-a-block-that-changes-the-schema` and `sql/B-random-skips-values-after-set-seed-in-a-block-that-changes-the-schema`.
