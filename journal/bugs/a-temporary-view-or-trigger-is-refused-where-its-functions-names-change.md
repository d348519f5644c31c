# A temporary view or trigger is refused where its function's names change (open)

**Showed.** It fails with `0A000` under another search path, or once a temporary table hides one that its function names. PostgreSQL runs it.

**Found by.** Whoever ended the wrong answers of [the trigger](a-temporary-tables-trigger-ignores-a-functions-search-path.md) and [the view](a-temporary-views-function-passes-over-a-later-temporary-table.md) by that refusal.

**Cause.** PostgreSQL keeps a temporary object by itself, bound to the copy of the function that was made for the names of that moment.

**Fix.** None. It would have to be bound again at each use.

**Test.** Those two bugs' first scripts, which demand main's answer, are kept as `sql/D-a-temporary-tables-trigger-is-refused-under-a-functions-search-path` and `sql/D-a-temporary-view-is-refused-once-a-temporary-table-hides-its-functions-table`.

**Cost.** None.
