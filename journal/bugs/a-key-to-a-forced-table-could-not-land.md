# A foreign key to a table with forced row security could not land

**Showed.** The merge was refused.

**Found by.** An independent test of migrations (a model's).

**Cause.** Its cell turns row security off, which fails any query that a policy would filter.

**Fix.** The merge lifts the forcing while it adds the key, so that the check sees every row.

**Test.** `test/bugs/rights/D-a-new-table-cannot-land-if-it-refers-to-one-with-forced-row-security`.

**Cost.** Such a merge also locks the parent against readers.
