# A view lost its row type for a helper's EXTRACT

**Showed.** A view's helper had `EXTRACT(year FROM day)`, and a table was called `day`. In a fork, a function with an empty search path that returned the view's rows failed with `42P13`.

**Found by.** Whoever tried to break [the fix that caused it](a-views-helper-misses-an-overload-on-a-functions-search-path.md).

**Cause.** `findsOther` took any word after `FROM` for a relation. The path lacked it, so the view was copied, and a copy has another row type.

**Fix.** `namingText` in `rewrite` blanks the `FROM` of `EXTRACT`, `SUBSTRING`, `TRIM`, `OVERLAY` and `IS DISTINCT FROM`. Comments and `RAISE` messages no longer count as a `FROM` or an `EXECUTE`.

**Test.** `test/bugs/sql/D-a-view-loses-its-row-type-for-a-helpers-extract`, and `TestOnlyWhatNamesNothingIsBlanked`.

**Cost.** Each helper is parsed once more when such a view is translated.

**Not covered.** A view whose helper does have an `EXECUTE` [still loses its row type](a-views-helper-that-builds-its-query-reads-the-wrong-table.md).

**Tried afterwards.** A tester read views over 34 helpers under two search paths and beside a temporary table, some with a query inside `SUBSTRING` or `TRIM`, or a comment after `FROM`. No name was missed for the blanks. As before the fix, three bodies with `U&` were refused, and under an empty path a helper still found a function or sequence that PostgreSQL does not.
