# A new table went to another service's role

**Showed.** A new table got the owner of another that the fork had altered, or could not land because another role had most tables.

**Found by.** An independent test of migrations (a model's).

**Cause.** One role was chosen for the whole merge.

**Fix.** Each object is altered as its owner, and a new one goes to its schema's maker. The merge asks where that is in doubt.

**Test.** `test/bugs/rights/A-a-new-table-goes-to-the-owner-of-another-that-the-fork-altered`, `test/bugs/rights/D-a-forks-new-table-cannot-land-if-another-role-owns-most-tables`, `test/bugs/rights/A-a-merge-guesses-an-owner-or-passes-what-secures-a-table`.

**Cost.** A query for each statement of a merge, and three for the merge.
