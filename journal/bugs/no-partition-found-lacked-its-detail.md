# "No partition found" lacked its detail

**Showed.** The error did not show the key, if that had an expression.

**Found by.** It was a known issue with no case.

**Cause.** Only columns were spelled.

**Fix.** Expressions are too. One with its own syntax, such as `EXTRACT`, may be spelled otherwise than by PostgreSQL.

**Test.** `sql/D-no-partition-found-lacks-its-detail-if-the-key-has-an-expression`.

**Cost.** None.
