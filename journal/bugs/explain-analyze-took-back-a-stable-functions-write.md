# `EXPLAIN ANALYZE` took back what a stable function wrote

**Found by** an independent test (a model's). No release had it.

**Cause.** A query that can leave nothing behind is measured on the copies, which are rolled back. That went by each function's declared volatility, and a `STABLE` function may call one that writes.

**Fix.** A query that runs a function of the user's that is neither immutable nor one query is run in the branch.

**Cost.** Only its top node is measured.

**Test.** `sql/B-explain-analyze-takes-back-what-a-stable-function-wrote`.
