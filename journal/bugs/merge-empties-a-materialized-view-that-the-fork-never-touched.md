# A merge emptied a materialized view

**How it showed.** A fork pointed a view at a new column and dropped the old one. A materialized view over that view was left unpopulated.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A merge into main dropped with `CASCADE` before it had cut the ties that the source had cut, and then made again what descriptions hold.

**Fix.** See [the root of these](merge-drops-a-row-security-policy.md): nothing is dropped with `CASCADE`. The view is replaced in place, and the column dropped after that.

**Test.** `test/bugs/migrations/A-merge-empties-a-materialized-view-that-the-fork-never-touched`.

**Cost.** None.
