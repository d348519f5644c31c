# A committing procedure's new column had an earlier time

**Showed.** In a fork, a block with a `COMMIT` added a column with `DEFAULT now()`. The rows' value was earlier than the block's `now()`.

**Found by.** It was left open by [the fix for repeated statements](a-repeated-statement-repeated-what-no-rollback-undoes.md).

**Cause.** The default is computed between attempts, and a procedure that commits must begin its own transaction.

**Fix.** The door gives the session the default's time beforehand, as it gives it the branch. The first commit or rollback ends that.

**Test.** `sql/B-a-procedure-that-commits-adds-a-default-of-an-earlier-now`

**Cost.** Until then, such a procedure gets `40001` if it converts a computed text `'now'`.

**Afterwards.** Beside a literal such as `'now'`, or after a `ROLLBACK`, [the change is refused](code-that-was-run-again-showed-its-first-attempt.md).
