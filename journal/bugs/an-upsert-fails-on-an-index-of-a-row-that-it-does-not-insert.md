# An upsert fails on an index of a row that it does not insert (open)

**How it showed.** `ON CONFLICT` that finds its row fails in a branch, if a non-unique index would fail on the proposed row. So does an update of an unindexed column, if the index's function now fails on the old row.

**Found by.** The tester of the fix to indexes on functions.

**Cause.** A branch computes indexes when it checks a row, before it looks for a conflict. That was so for built-in expressions, and [the fix](a-branch-takes-a-row-on-which-an-index-of-your-function-fails.md) extended it to functions and conditions.

**Fix.** None. The indexes should be computed once the row is known to be put. The earlier fix stays, since its bug took rows that main refuses, and this one is an error that changes nothing.

**Test.** `test/bugs/merges/D-an-upsert-fails-on-an-index-of-a-row-that-it-does-not-insert`, marked as open.

**Cost.** None.
