# A merge that added an enum label could never be reverted

**How it showed.** No choice or exclusion let the revert land, so rows that the merge had deleted could not be had back.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The revert asked to remove the label, which PostgreSQL cannot do.

**Fix.** A revert on main leaves the label.

**Test.** `test/bugs/merges/D-merge-that-added-an-enum-label-can-never-be-reverted`.

**Cost.** None.
