# A procedure that had committed was told to repeat

**Showed.** A rebase stopped it with `40001`, and the repeat paid its first batch twice.

**Found by.** An independent check of a record of requests (a model's).

**Cause.** A move's error took no account of the statement's own commits.

**Fix.** It then fails with `55000`, and says so.

**Test.** `sql/B-a-procedure-that-has-committed-is-told-to-repeat-after-a-rebase`.

**Cost.** None.
