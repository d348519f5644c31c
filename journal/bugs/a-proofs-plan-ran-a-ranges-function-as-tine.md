# A proof's plan ran a range's function as Tine

**Showed.** A fork added a check with `@>` on a range column of a large table. The merge ran the type's `subtype_diff` as a superuser.

**Found by.** An independent test (a model's), by reading. A probe confirmed it.

**Cause.** The merge proves a check by a query of its own. The planner estimated that from main's statistics, which calls the function.

**Fix.** An expression that reads such a column is not `Plannable`. So the table's owner runs it, in a cell.

**Test.** `test/bugs/rights/A-proving-a-merged-check-runs-a-range-function-as-a-superuser`.

**Cost.** Such a check or index is built under the table's lock, and counts against the merge's limit.
