# A grant that a branch reverted after landing it stayed on main

**Showed.** The branch's next merge took the table away, and left the grant.

**Found by.** An independent test of [the new rules](../rights-as-state.md) (a model's).

**Cause.** A merge only repeated new records.

**Fix.** A record that the source has withdrawn is a conflict. The merge still cannot undo it.

**Test.** `test/bugs/rights/A-a-grant-that-a-branch-reverts-after-landing-it-stays-on-main`.

**Cost.** A choice.
