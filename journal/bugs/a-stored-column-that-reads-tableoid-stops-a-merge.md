# A stored column that reads `tableoid` stops a merge (open)

**Showed.** Main had a stored column of a function of `tableoid`. A fork's `DELETE` or `TRUNCATE` failed to merge, with `42703`.

**Found by.** The tester of the fixes to stored columns.

**Cause.** By reading: `checkKept` in `land/stored.go` evaluates the expression over a subquery, which has no `tableoid`.

**Fix.** None was tried, for lack of time.

**Test.** The script of this name in `test/bugs/merges`, marked as open.
