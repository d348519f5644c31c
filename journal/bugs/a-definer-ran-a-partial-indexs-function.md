# A definer ran a partial index's function

**Showed.** In a fork, a `SECURITY DEFINER` function wrote a row whose partial index calls a function that its owner may not execute. Main gives `42501`. So it does for a partition's own index, a write through a view, a `MERGE`, an update of another index's column, and a domain's check of a variable or a default.

**Found by.** It was left open by [an earlier fix](a-definer-joined-and-computed-what-its-owner-may-not.md).

**Cause.** Only calls that PostgreSQL makes for every row were judged.

**Fix.** All that it might make are judged, whatever the row. The message then says that a branch has assumed the call, so usage counts it as Tine's refusal.

**Test.** `sql/B-a-definer-writes-a-row-whose-partial-index-its-owner-may-not-compute`

**Cost.** A row outside the partial index is denied too. `sql/B-a-definer-joins-aggregates-and-computes-what-its-owner-may-not` expected one to pass, and now inserts one that is inside.
