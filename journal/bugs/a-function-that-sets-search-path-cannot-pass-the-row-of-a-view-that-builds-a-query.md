# A function that sets search_path cannot pass the row of a view that builds a query (open)

**Showed.** A view's helper has an `EXECUTE`. In a fork, a function with `SET search_path` fails when it passes the view's whole row to a function of the view's type. That worked before [the fix for such helpers](a-views-helper-that-builds-its-query-reads-the-wrong-table.md).

**Found by.** Whoever made that fix.

**Cause.** The view has a copy for that path, and each copy has its own row type. So it has while a temporary table hides another.

**Not fixed.** The fix stays, since the helper could read or write the wrong table without it. Pass the columns.

**Test.** `test/bugs/sql/D-a-function-that-sets-search-path-cannot-pass-the-row-of-a-view-that-builds-a-query`, marked as open.
