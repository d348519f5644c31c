# A function that sets search_path cannot pass the row of a view that builds a query

**Showed.** A view's helper has an `EXECUTE`. In a fork, a function with `SET search_path` fails when it passes the view's whole row to a function of the view's type. That worked before [the fix for such helpers](a-views-helper-that-builds-its-query-reads-the-wrong-table.md).

**Found by.** Whoever made that fix.

**Cause.** The view has a copy for that path, and each copy has its own row type. So it has while a temporary table hides another.

**At first it was left.** The fix stays, since the helper could read or write the wrong table without it. Pass the columns.

**Fix.** `EXECUTE` now [sends the path in force](../late-names.md), so one copy serves every path. A temporary table still makes another.

**Test.** `test/bugs/sql/D-a-function-that-sets-search-path-cannot-pass-the-row-of-a-view-that-builds-a-query`
