# A winner that took main found two bases for its repository

**How it showed.** A prepared branch staged a line. Its winner committed that, merged main, and was refused `--since` the prepared branch: "each side has taken a merge that the other lacks".

**Found by.** An independent test (a model's).

**Cause.** The two sides share main as the winner took it, plus the prepared work. No instant has both, so each was tried as the base, and they disagreed about that line.

**Fix.** Where they disagree, the repository is merged from [a base that is made of both](../moved-ancestors.md), as it is for a winner that has rebased.

**Cost.** A third reading of the repository, only where the merge was refused.

**Test.** `test/bugs/merges/D-a-winner-that-took-main-cannot-land-*`
