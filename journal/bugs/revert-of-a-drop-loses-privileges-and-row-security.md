# A revert of a drop lost privileges and row security

**How it showed.** A dropped table came back with no grants, no policies and row security off, and a `SECURITY DEFINER` function callable by `PUBLIC`.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** They were made from descriptions, which hold no rights. The policies in them were used only for a branch's catalogs.

**Fix.** The merge notes the rights and publications of what it drops. The revert restores those, and the policies, rules and statistics from the cut before the merge. If an earlier release made the merge, that is a conflict, and ours brings the object back for its owner alone.

**Test.** `test/bugs/merges/A-revert-of-a-drop-loses-privileges-and-row-security`. `TestMigrationsOfSeveralSteps` compares `pg_dump` and all rows after a merge, its revert, and the revert of that.

**Cost.** As for [a merge's grants](revert-leaves-a-merges-grants.md).

**Tried afterwards.** An owner and a grantee were dropped before the revert. Each was a conflict, and ours restored the rest. A policy for a role that is gone is a conflict that no choice settles.
