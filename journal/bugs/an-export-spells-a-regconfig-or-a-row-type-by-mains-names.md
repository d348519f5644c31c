# An export spelled a `regconfig` or a row type by main's names

**Showed.** After a fork, main exchanged the names of two text search configurations and of two tables. The fork's export loaded with values that named the others.

**Found by.** Whoever fixed [the same for a `regclass`](an-export-spells-a-regclass-by-mains-names.md).

**Cause.** No description has these OIDs, so `COPY` printed them from main's present catalogs.

**Fix.** The export finds each by its present name in `tine.objects`. A configuration or dictionary gets the name that it had in the branch's snapshot. A row type, or its array, gets the branch's name for the relation.

**Not covered.** By reading: an object that main has since dropped, an index, a field of a composite, and an array that has several dimensions or does not begin at 1.

**Test.** The script of this name in `test/bugs/operating`.

**Cost.** One query for each `regconfig`, `regdictionary` or `regtype` column.

**Tried afterwards.** Quoted names, built-in ones, NULLs, a dictionary and arrays loaded as written, also from a row host. So did the row types of a renamed partition and view, with no row host.

**Tried afterwards.** A tester loaded exports with ordinary columns, a `regconfig` that feeds a stored column, and empty and two-dimensional arrays, on PostgreSQL 18 and 15 and from a row host. They held the same values as before the fix.
