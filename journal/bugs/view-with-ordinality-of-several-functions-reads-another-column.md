# A view of ROWS FROM several functions read another column

**Showed.** One of the functions returned a table's rows, and the table gained a column. A fork read that in place of the next function's, with or without `WITH ORDINALITY`.

**Found by.** Whoever fixed [the same for one function](view-with-ordinality-of-a-function-cannot-be-read.md), by reading.

**Cause.** As there: PostgreSQL prints aliases only for the old columns.

**Fix.** If just one of the functions can have grown, the aliases are put in behind its own. If several can, the view is refused, and so is a refresh or a change of either kind.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** Those refusals. Drop the view, and make it again.

**Not covered.** A list with a function whose columns the binder cannot tell.

**Tried afterwards.** Reads were right for `unnest` of two arrays, and for a grown function beside ones with `OUT` parameters or a column list. Two that may have grown were refused. One [refresh that used to be right](a-fork-cannot-refresh-a-view-whose-last-function-has-grown.md) is now refused too.
