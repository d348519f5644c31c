# `LIMIT` cut short an aggregate inside a subquery

**How it showed.** `SELECT (SELECT count(t.id)) FROM t LIMIT 1` gave 1 for 40.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The first-page form did not see that the aggregate is the outer query's.

**Fix.** There is no such form when a subquery's aggregate names a column that may be the outer query's.

**Test.** `test/bugs/sql/B-limit-cuts-short-an-aggregate-that-is-inside-a-subquery`

**Cost.** Those queries take the general form.
