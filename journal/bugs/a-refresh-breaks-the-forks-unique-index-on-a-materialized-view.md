# A refresh broke the fork's unique index on a materialized view

**Showed.** A fork gave a materialized view a unique index, and main refreshed the view with a duplicate. The fork took main, and had both rows.

**Found by.** The tester of merges.

**Cause.** A merge into a branch validated only tables. A view takes its rows from one side, and may take an index from the other.

**Fix.** `validateViews` holds the rows to each unique index that the side which filled them lacks. That also covers the source's new index over the target's rows, and a revert that brings earlier rows back.

**Test.** The script of this name in `test/bugs/merges`, which tries all three.

**Cost.** One scan of the view for each such index. If the index calls a function that a merge between branches cannot run, and the sides' rows differ, the merge is refused, as it is for a table.

**Tried afterwards.** A concurrent refresh with a duplicate was a conflict, and landed beside a partial index that allows it. Renames of the view, its columns and an index on a function were not refused, nor was the filling of an empty view, or a merge between siblings and its revert. Row hosts were not tried.
