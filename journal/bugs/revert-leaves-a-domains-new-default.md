# A revert left a domain's new default

**How it showed.** The revert reported one schema change, and made none.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `Build` altered only a domain that a branch had made a copy of, and a revert's is main's own.

**Fix.** It goes by the definition alone.

**Test.** `test/bugs/merges/B-revert-leaves-a-domains-new-default`.

**Cost.** None.
