# A more precise time was no widening for forks

**Showed.** After main had changed `timestamp(0)` to `timestamp(6)`, which touches no row, a fork that had written the table could not take main: "both changed". So it was with `time` and `varbit`.

**Found by.** An independent test (a model's).

**Cause.** What counts as a widening was written three times: for main's side tables, for a branch's fields, and for a merge's forecast of its work. The second knew only `varchar` and `numeric`.

**Fix.** The two in Go share one pattern, with the same types as `tine.unlimited`.

**Cost.** None. A fork that makes such a change itself no longer copies the table.

**Test.** `test/bugs/sql/D-a-fork-cannot-take-a-more-precise-time-once-it-has-written-the-table`.
