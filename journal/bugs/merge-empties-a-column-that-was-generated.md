# A merge emptied a column that had been generated

**How it showed.** A fork ran `DROP EXPRESSION` and dropped the source columns. After the merge the column was null in every row.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A merge into main dropped with `CASCADE` before it had cut the ties that the source had cut, and then made again what descriptions hold. The generated column went with its sources, and was added again empty.

**Fix.** See [the root of these](merge-drops-a-row-security-policy.md): nothing is dropped with `CASCADE`. The sources now wait until the expression has been dropped.

**Test.** `test/bugs/migrations/A-merge-empties-a-column-that-was-generated`.

**Cost.** None.
