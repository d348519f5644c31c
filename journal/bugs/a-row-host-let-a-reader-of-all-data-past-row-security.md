# A row host let a reader of all data past row security

**Showed.** On a row host, a role with `pg_read_all_data` read rows of main's that a policy hides. It found no row of a fork's, though that had been suspected.

**Found by.** Whoever made the first fix of this kind (a model), by reading.

**Cause.** A host makes its own view of each copy, and left out the guard that main's has. A table that is copied in stages was not closed while it was filled.

**Fix.** A table's layout says whether main's view is guarded, and the host's follows. An upgrade guards the copies that exist.

**Test.** `test/bugs/operating/A-a-row-host-lets-a-reader-of-all-data-past-row-security`.

**Cost.** As on main: a call of the guard for each column of such a table, when a query is planned.
