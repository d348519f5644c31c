# After a rebase, a merge did not say that it carried the parent's work

**How it showed.** A prepared branch's scrubbed row landed in main, and `carries` was empty.

**Found by.** A model that used Tine as a user would.

**Cause.** Only the layers of the source were named, and a rebased branch has one.

**Fix.** [A name that has moved is still the ancestor](../moved-ancestors.md).

**Test.** `test/bugs/merges/B-after-a-rebase-a-merge-does-not-say-that-it-carries-the-parents-work`, `test/bugs/merges/B-an-ancestor-is-lost-after-several-moves`

**Cost.** One more query for each table that a rebased branch lands.
