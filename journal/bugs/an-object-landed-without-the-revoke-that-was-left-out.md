# An object landed without the revoke that was left out

**Showed.** A table or a definer's function that an exclusion or `--winner-of` had left out landed later, open to all. A grant on an excluded table landed in a branch, without the table's row security.

**Found by.** An independent test (a model's).

**Cause.** A statement counted as landed once any merge of its branch, or of a descendant, had been. Only main skipped those on excluded tables.

**Fix.** Statements [go with their object](../rights-as-state.md#what-is-left-out-and-what-is-said-in-vain), and a branch's receipt covers only those that it did not inherit.

**Test.** In `test/bugs/rights`: `A-a-table-that-was-excluded-lands-later-without-its-revoke`, `A-a-revoke-that-was-left-out-never-lands-with-its-table`, `A-a-winners-definer-lands-open-to-all-if-its-prepared-branch-had-closed-it`, `A-a-grant-on-an-excluded-table-lands-if-the-merge-is-into-a-branch`, `A-a-statement-of-rights-lands-out-of-its-turn`.

**Cost.** A merge of a branch that has landed statements before follows them all into the merged schema.
