# A merge into main recomputes a stored column (open)

**Showed.** The function of a stored generated column had been replaced. A fork updated another column and kept the stored 110, as PostgreSQL does. After the merge main had 120.

**Found by.** Whoever fixed [the same in a fork](update-of-other-columns-recomputes-a-stored-column.md).

**Cause.** A merge sets all of a changed row's columns, so PostgreSQL computes the stored ones again.

**Not fixed.** None was tried. After replacing such a function, compute the column again on main.

**Test.** `test/bugs/merges/B-a-merge-into-main-recomputes-a-stored-column`, marked as open.
