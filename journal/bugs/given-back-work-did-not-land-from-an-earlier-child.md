# Work that a branch gave back did not land from its earlier child

**Showed.** A branch took its parent's work, was forked, and gave that back. A sibling took the branch and then the fork, and got none of that work, and no conflict.

**Found by.** Run 53 of [the promise check](../promise-checks.md).

**Cause.** The fork holds that work as versions of the branch's. The sibling's receipt for a later cut of the branch covered those, so they were not offered.

**Fix.** A merge sets that receipt aside while it stages, if the ancestor held work that the target has never been offered. The ancestor's own writes are in the target's past, so they do not land twice. Where the target has left out any of those, [each key's past decides](given-back-work-did-not-land-after-an-exclusion.md).

**Test.** `merges/B-work-that-a-branch-gave-back-does-not-land-from-its-earlier-child`, and `merges/B-files-and-keyless-rows-that-a-branch-gave-back-do-not-land-from-its-earlier-child`.

**Cost.** Such a merge lists that ancestor's versions again.

**Since 0.7.0** a branch [cannot revert others' work](../reverts-in-branches.md), and the tests that did so are retired.
