# A revert left the settings of a renamed column

**Showed.** Its storage and statistics target stayed.

**Found by.** An independent test of migrations (a model's).

**Cause.** They were matched by the column's name, which the merge had just changed.

**Fix.** They go by the column's identity.

**Test.** `test/bugs/rights/B-a-revert-leaves-the-settings-of-a-column-that-the-merge-renamed`.

**Cost.** None.
