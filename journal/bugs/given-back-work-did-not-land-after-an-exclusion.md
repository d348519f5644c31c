# Given-back work did not land from an earlier child after an exclusion

**Showed.** As in [the earlier bug](given-back-work-did-not-land-from-an-earlier-child.md), if the target had left out part of the giver or descended from it, or under `--since`. A row that the giver had joined or edited stayed out even after a whole merge.

**Found by.** Reading that fix.

**Cause.** It set the receipt for the giver aside. That would offer again what the target had left out, so it was not done there.

**Fix.** The plan names the work that is `Owed`, and the ancestors' writes that are `Reopened`. One of those is offered if its key's past has any of that work. A ledger's entries already go by their origins.
To go by origins alone would miss joins and edits. To refuse the merge would be for good, once the first writer is discarded.

**Test.** `merges/B-given-back-work-does-not-land-from-an-earlier-child-after-an-exclusion`, and five histories in `merges/B-given-back-work-that-was-joined-or-edited-does-not-land-from-an-earlier-child`. `TestRandomTrees` had the old rule, and now demands that offer.

**Cost.** Such a merge reads the pasts of the ancestor's files and objects, and of those of its rows that a merge has written. Nothing stored changes.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
