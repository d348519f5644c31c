# A refresh brought rows with no key without a new column's default

**Seen.** Main inserted a row and then added a column with a default. A fork that took main read null there.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A refresh reads main's ledger, whose entries from before the column had null in it.

**Fix.** The ledger's new column gets the same missing value as main's (`tine.copy_missing_values`). Where it has none, as after a rewrite, for a domain, or in what 0.4.0 stored, the refresh sees that the entries do not add up to main's rows, and copies the table.

**Test.** The script, and "a ledger's earlier entries" in `TestARefreshLeavesAForkWhole`.

**Cost.** The copy is a conflict if the fork has written to the table.

**Tried afterwards.** It held on a row host, with partitions, and across `VACUUM FULL`. A default that comes from a domain makes the refresh copy the table, which is a conflict if the fork has written to it.
