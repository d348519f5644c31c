# A fork cannot read a view that casts a row to a table that has grown

**Showed.** A view had `ROW(1, 2)::t`, and main added a column to `t`. Main read the view, and a fork failed with "cannot cast type record".

**Found by.** Whoever tried to break the fix to [`ROWS FROM`](view-with-ordinality-of-several-functions-reads-another-column.md). It is older than that fix.

**Cause.** Not traced. The error says that the `ROW` has too few columns for the table as it now is.

**Still open.** No fix was tried.

**Test.** The script of this name in `test/bugs/migrations` is expected to fail.
