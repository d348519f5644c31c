# A refresh converted a column past the fork's own check on the domain

**Showed.** Main converted a column to a domain, and a fork gave that domain a check which the column's value failed. The refresh landed.

**Found by.** The tester of merges and reverts.

**Cause.** A merge into a branch looked only at the tables that the other side had written to, and not at columns that it had given the domain.

**Fix.** None of its own. The refusal of a new column of a changed domain (`checkDomains`) covers a converted one too.

**Test.** The script of this name in `test/bugs/merges`. It fails on a build from before that refusal.

**Cost.** None beyond that refusal.
