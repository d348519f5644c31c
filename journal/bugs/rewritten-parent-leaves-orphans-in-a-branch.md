# A parent that landed whole left orphans in a branch

**Seen.** Main deleted a parent row and retyped a column. A fork that had a child of that row took main without a conflict.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A table that lands whole has no removals for the foreign key's rule to see.

**Fix.** Each foreign key into a table that lands whole, or loses a partition, is validated on the merged rows (`ddl.Remainders`), unless both ends hold just the source's rows.

**Test.** The script, and "a rewritten parent" in `TestARefreshLeavesAForkWhole`.

**Cost.** That reads both tables.
