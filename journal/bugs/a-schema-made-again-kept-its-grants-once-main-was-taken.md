# A schema that was made again kept its grants once the fork took main

**Showed.** So did a partition. And a revert did not give such a schema its default privileges back.

**Found by.** An independent test of [the new rules](../rights-as-state.md) (a model's).

**Cause.** Taking main gave it its old number, by which the merge told. The defaults were noted only for a name that went.

**Fix.** Every merge marks both sides' births while the numbers tell, and the defaults are noted.

**Test.** `test/bugs/rights/A-a-schema-that-a-fork-makes-again-keeps-the-old-ones-grants-after-a-rebase`, `test/bugs/rights/A-a-partition-that-a-fork-makes-again-keeps-the-old-ones-grants-after-a-rebase`, `test/bugs/rights/B-a-revert-does-not-give-back-the-default-privileges-of-a-schema-that-was-made-again`.

**Cost.** None.
