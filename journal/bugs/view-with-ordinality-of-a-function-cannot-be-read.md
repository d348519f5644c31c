# A view WITH ORDINALITY of a function cannot be read

**How it shows.** A view numbers the rows of a function that returns a table's, and the table then gains a column. In a fork the view fails: `"ordinality" is ambiguous`.

**Cause.** Forks run the text that `pg_get_viewdef` gives. That lists only the old columns' aliases, so `ordinality` falls on the new column.

**Not fixed.** Describing the view again would not help: PostgreSQL prints the same text afterwards. Make the view again on main.

**Test.** `test/bugs/migrations/D-view-with-ordinality-of-a-function-cannot-be-read`, which fails.
