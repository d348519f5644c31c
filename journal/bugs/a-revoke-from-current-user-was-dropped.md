# A revoke from CURRENT_USER was dropped

**Showed.** A table that a migration made append-only was not.

**Found by.** An independent test of migrations (a model's).

**Cause.** The branch's own role was left out of records.

**Fix.** It is recorded, and stands for the object's owner.

**Test.** `test/bugs/rights/B-a-forks-revoke-from-current-user-is-dropped`.

**Cost.** Such a statement now counts as a schema change of the branch.
