# A checkout showed part of a merge

**How it showed.** While winners landed, `tine checkout main` succeeded with some directories from before a merge and some from after it.

**Found by.** An independent test (a model's), in 0.6.1.

**Cause.** Each directory was listed by a call of its own.

**Fix.** The whole subtree is [read at one instant](../checkouts-and-moves.md#one-instant).

**Test.** `TestACheckoutHasOneSideOfEveryMerge` lands a merge before each of a checkout's calls.
