# Removals from a table with no key missed their rows once main added a column

**Seen.** After main added a column with `DEFAULT now()`, or dropped the default, each delete and update of an earlier fork was a conflict. With ours the delete was dropped and the updated row doubled.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A removed row was completed from the column's present default, and matched on all columns.

**Fix.** The value is read from the removed rows as the fork's cut of main shows them (`land/ledgers.go`), and the merge's additions get it too. A row that main has since filled in is still a conflict, and ours is refused there.
Into a branch, `gen_random_uuid()` no longer gives different values to an addition and the removal that cancels it.

**Test.** The script, and `TestKeylessWritesMeetAColumnThatMainAdded`.

**Cost.** Such a merge reads the table once more. If the removed rows have several values in the column, they are still conflicts.

**Tried afterwards.** Random histories with added and dropped columns, partitions and row hosts gave no wrong row from this, but [more false conflicts](keyless-delete-cannot-land-in-a-trial-on-a-row-host.md). Reverts after a new column held.
