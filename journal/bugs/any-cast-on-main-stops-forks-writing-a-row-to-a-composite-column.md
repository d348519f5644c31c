# Any cast on main stopped forks writing a row to a composite column

**How it showed.** Once main had an assignment cast with a function, writing `ROW(…)` to any composite column failed in every fork with `42846`.

**Found by.** The tester of the operator's tools.

**Cause.** A row's conversion may run any of the user's casts, so the row was wrapped in a check that main has not changed them. PostgreSQL converts only a bare `ROW`.

**Fix.** The check goes round one of its typed fields.

**Test.** `test/bugs/operating/D-any-cast-on-main-stops-forks-writing-a-row-to-a-composite-column`. Its first version showed [another bug](a-cast-runs-mains-later-function-that-ignores-its-argument.md).

**Cost.** None.

**Tried afterwards.** It held for arrays of rows, single fields, nulls, and fields with a length or a collation. `ROW(t.*)` still failed.
