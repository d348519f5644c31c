# A column that was given back stayed out of a child's merge

**Showed.** A branch took a sibling's column, was forked, and gave the column back. The fork's later change to that table landed without it, and with no conflict.

**Found by.** Random histories of schemas and reverts, before 0.6.0.

**Cause.** A merge left out the receipts that both sides inherit, as if a target could not lose one.

**Fix.** It also involves each branch of which the target's own receipts hold less (`givenBack` in package manifest).

**Test.** `B-a-column-that-was-given-back-does-not-land-with-a-childs-change`.

**Cost.** A merge into a branch looks once at each of that branch's receipts.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
