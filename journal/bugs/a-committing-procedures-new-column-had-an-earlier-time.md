# A committing procedure's new column had an earlier time

**Showed.** In a fork, a block with a `COMMIT` added a column with `DEFAULT now()`. The rows' value was earlier than the block's `now()`.

**Found by.** It was left open by [the fix for repeated statements](a-repeated-statement-repeated-what-no-rollback-undoes.md).

**Cause.** The default is computed between attempts, and a procedure that commits must begin its own transaction.

**Fix.** The door gives the session the default's time beforehand, as it gives it the branch. The first commit or rollback ends that.

**Test.** `sql/B-a-procedure-that-commits-adds-a-default-of-an-earlier-now`

**Cost.** Until then, such a procedure gets `40001` if it converts a computed text `'now'`.

**Left.** The time is still the earlier one if the code has a literal such as `'now'`, which only PostgreSQL reads, or adds the column after a `ROLLBACK`.
