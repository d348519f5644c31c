# A revert left a merge's grants

**How it showed.** The revert exited 0, and the merge's `GRANT` and `REVOKE` both stood.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The log of grants has no inverse, and a merge of grants alone left main's schema as it was, so its revert found nothing to do.

**Fix.** A merge notes the owner and privileges, before and after, of each object whose rights it changes (`land/rights.go`). The revert undoes that difference and leaves later grants (`land/restore_rights.go`). In a branch it takes the grants out of the log.

**Test.** `test/bugs/merges/A-revert-leaves-a-merges-grants`. `TestARevertLeavesLaterGrants`. `TestMigrationsOfSeveralSteps` compares `pg_dump` and all rows after a merge, its revert, and the revert of that.

**Cost.** A merge's record in the manifest has two more fields, and grows with the objects that it grants on or drops. A merge that alters main reads all rights twice, or four times if it has grants. Merges of earlier releases noted nothing, so their grants still stand after a revert.

**Tried afterwards.** Merges made by 0.4.0 were reverted after an upgrade, by hand. One of rows alone landed, and a dropped table came back after its conflicts.
Nothing says whether such a merge granted anything, so the revert of each that altered main is now a conflict, which ours settles. Its grants no longer stand unannounced.
