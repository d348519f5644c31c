# A subquery of `TABLE` loses its column's name beside a regclass

**Showed.** In a fork, `SELECT (TABLE v), 'x'::regclass` named its first column `?column?`, where main names it after the view's. The values were right, and so was the name beside a plain number.

**Found by.** Whoever fixed the branches' SQL, in passing.

**Cause.** By reading: a query with a `regclass` to spell is wrapped in another, which names each result by `syntax.ColumnName`. That goes by the syntax alone, and finds no name in a star.

**Fix.** The wrapper takes that name from the binder.

**Not covered.** A subquery whose columns the binder does not know, such as a temporary table's.

**Test.** The script of this name in `test/bugs/sql`.
