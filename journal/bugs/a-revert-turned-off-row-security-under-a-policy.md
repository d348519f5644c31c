# A revert turned off row security under a later policy

**Showed.** Main had added a policy since the merge, and the revert left it with no effect.

**Found by.** An independent test of the design (a model's).

**Cause.** Row security and policies merged as unrelated pieces.

**Fix.** That is a conflict, which either side settles.

**Test.** `test/bugs/rights/A-a-merge-guesses-an-owner-or-passes-what-secures-a-table`.

**Cost.** None.
