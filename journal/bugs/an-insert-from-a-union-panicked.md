# An `INSERT` from a `UNION` panicked

**Found by** an independent test (a model's). With no list of columns it failed with `XX000`, if the table had an enum or another type of the user's.

**Cause.** The rewriter took the query's values one by one if they were as many as the listed columns. A set operation has none of its own, and none were listed.

**Fix.** It takes a value only if the query has one in that place, and otherwise judges the column by its type.

**Test.** `sql/D-an-insert-from-a-union-fails-if-the-table-has-an-enum`.
