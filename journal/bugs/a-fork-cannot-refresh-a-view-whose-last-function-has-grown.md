# A fork cannot refresh a view whose last function has grown

**Showed.** The last function in a materialized view's `ROWS FROM` returned a table's rows, and main added a column to that table. A fork's refresh of the view was refused.

**Found by.** Whoever tried to break [the fix that it came with](view-with-ordinality-of-several-functions-reads-another-column.md). The build before that refreshes the view, and lands the right rows.

**Cause.** `evolveView` (`ddl/materialized.go`) refuses whenever the number of aliases has changed. Here none follows the function that grew, so none has moved.

**Still open.** No fix was tried.

**Test.** The script of this name in `test/bugs/migrations` is expected to fail.
