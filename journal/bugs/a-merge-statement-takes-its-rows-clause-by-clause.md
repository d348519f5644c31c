# `MERGE` takes its rows clause by clause (open)

**Showed.** With an ordered source, a row cannot use a unique value that an earlier row freed under a later clause, and triggers fire in another order. By reading, an upsert into a table that has no key, or that the fork made, can do the same; one of 600 rows did not.

**Found by.** The tester of the clients and connectors.

**Cause.** `MERGE` becomes one write for each clause, and PostgreSQL runs each to its end. Such an upsert may be hashed.

**Fix.** None. The upsert's [fix](an-upsert-of-several-rows-inserts-before-it-updates.md) was tried on these tables and made them quadratic. It cannot serve `MERGE`, since only one write can draw the rows. That needs a writer which takes the old row and the new as values.

**Test.** The script of this name in `test/bugs`.

**Cost.** None.
