# A first page showed a row that the parent fork had backfilled

**How it showed.** After a dozen right answers, `ORDER BY priority DESC LIMIT n` began with main's old row and its NULL.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The answer was bounded by its last row because the branch's column is NOT NULL, but the main-only form runs on main's rows, and a NULL leaves no mark.

**Fix.** A query that is bounded so has no main-only form, unless the column is of the key.

**Test.** `test/bugs/sql/B-first-page-shows-a-row-that-the-parent-fork-backfilled`

**Cost.** Those queries take the general form when no answer is kept.
