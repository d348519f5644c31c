# A refresh and a revert skipped a materialized view's rows

**Seen.** A fork that took main did not get main's `REFRESH`, and a revert left the merge's.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Only a branch's own refresh changes a description. Main's leaves history alone.

**Fix.** `findRefilled` looks in that history, and a merge into a branch then copies the view's rows. A revert on main refreshes the view again, after the rows are back.
Two relatives, found by reading, went with it: a merge that changed the schema undid the target's own refresh, and a revert in a branch wrote the view's earlier rows a second time.

**Test.** The script, `TestMainsRefreshOfAViewTravelsAndIsReverted`, and two cases of `TestARefreshLeavesAForkWhole`.

**Cost.** One query for each materialized view in a refresh or revert. PostgreSQL cannot write a view's rows, so one that was stale before the merge is current after the revert.

**Tried afterwards.** It held for a view that the fork had made and merged, and that main then refreshed.
