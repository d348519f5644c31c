# A revoke from a role named tine_reader stripped the owner

**Showed.** The role kept its rights, and the table's owner lost its own. Apart from that, a grant of `INSERT` on a table and its sequence could never land.

**Found by.** An independent test of [the new rules](../rights-as-state.md) (a model's).

**Cause.** Any name that began with `tine_` was taken for the branch's role. A table's privileges were repeated `ON SEQUENCE`.

**Fix.** Only `tine_branch` names are. A sequence gets only the privileges that it can have.

**Test.** `test/bugs/rights/A-a-revoke-from-a-role-named-tine-something-strips-the-owner-instead`, `test/bugs/rights/D-a-grant-that-names-a-table-and-its-sequence-can-never-land`.

**Cost.** None.
