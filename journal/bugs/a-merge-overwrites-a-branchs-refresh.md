# A merge overwrote a branch's refresh of a materialized view

**Showed.** If both sides had refreshed one, the target's rows were replaced with no conflict.

**Found by.** An independent probe of the promises (a model's).

**Cause.** Only the source's refresh counted as a change.

**Fix.** It is a conflict, which either side settles.

**Test.** `TestTwoRefreshesOfOneViewConflict`.

**Cost.** None. Rows that the target only inherited from main were [another bug](a-rebase-kept-the-branchs-older-materialized-view.md).
