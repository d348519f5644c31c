# A merge could remove what its diff did not list

**How it showed.** In several ways, each with a file here: a policy, grants, a sequence's position, a child's rows.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** Nothing compared what a merge did to main with what it said that it would do.

**Fix.** Before the verdict, a merge that alters main compares PostgreSQL's own catalogs with those at its start (`land/audit.go`): objects, columns, defaults, `NOT NULL`, indexes, constraints, triggers, rules, policies, publications, owners, privileges, and the files of tables and sequences. A loss that the diff does not list is a conflict. It looks only at what the merge has locked, and tries twice more first, since an engineer may have come just before the lock. It sees a reset sequence by its new file, so not a `setval`.

**Test.** `TestAMergeDropsNothingThatMainStillNeeds`, the case of an index on a column that waits.

**Cost.** Two readings of the catalogs for each merge that alters main, under its locks.

**Tried afterwards.** Some thirty migrations, with renames, conversions, partitions and views, were compared with plain PostgreSQL. The check refused none of them. It did refuse merges for what an engineer did to other tables meanwhile: see [that bug](last-check-blames-a-merge-for-an-engineers-truncate.md). A fork's `setval` backwards did not move main's sequence.
