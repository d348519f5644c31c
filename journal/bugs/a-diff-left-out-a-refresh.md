# A diff left out a refresh, and a detach trusted it

**Showed.** A fork's `REFRESH MATERIALIZED VIEW` was in no diff or count, though its merge replaced the view's rows on main. A detach discarded a snapshot that had the only copy of such rows.

**Found by.** An independent test of the promises (a model's).

**Cause.** A diff walked only tables, and listed a view only if its definition had changed.

**Fix.** A refresh is listed and counted as one change of the schema. A comparison reads the view's rows, since main's refresh leaves only history.

**Test.** `test/bugs/operating/A-detach-discards-a-snapshot-with-the-only-copy-of-a-materialized-views-rows`, `test/bugs/merges/B-a-diff-omits-a-refresh-that-the-merge-makes-on-main`.

**Cost.** A comparison runs one more query for each materialized view.
