# A view WITH ORDINALITY of a function could not be read, or read the wrong column

**Showed.** A view numbered the rows of a function that returns a table's, and the table then gained a column. In a fork the view failed: `"ordinality" is ambiguous`. If it had its own name for the number, the fork silently read the new column in its place.

**Found by.** Earlier testing of migrations; the wrong answer by whoever fixed it.

**Cause.** Forks run the text that `pg_get_viewdef` gives. That lists only the old columns' aliases, so the last falls on the new column. Describing the view again would not help: PostgreSQL prints the same text afterwards.

**Fix.** When a view's query is bound, aliases are put in for the new columns, ahead of the last (`bind.padAliases`).

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** Such a view is bound once more.

**Not covered.** `ROWS FROM` with several functions was [fixed later](view-with-ordinality-of-several-functions-reads-another-column.md). The scratch copy for a fork's DDL is made from the printed text, as a dump is. So a fork's `REFRESH` filled a materialized view from the wrong column
(`test/bugs/migrations/B-a-forks-refresh-of-a-view-with-ordinality-reads-another-column`). That, and any change to such a view, is now refused: drop it and make it again.
