# A subquery of `TABLE` loses its column's name beside a regclass (open)

**Showed.** In a fork, `SELECT (TABLE v), 'x'::regclass` named its first column `?column?`, where main names it after the view's. The values were right, and so was the name beside a plain number.

**Found by.** Whoever fixed the branches' SQL, in passing.

**Cause.** By reading: a query with a `regclass` to spell is wrapped in another, which names each result by `syntax.ColumnName`. That goes by the syntax alone, and finds no name in a star.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/sql`, marked as open.
