# A keyless delete missed its row where the fork's cut did not show it

**Seen.** "The target no longer has this row", for a row that main had not changed, once main had added a column whose default is `now()` or gone. Either main had also dropped a column, or the fork had merged that row earlier.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The value of [the new column](keyless-delete-cannot-land-after-main-adds-a-column.md) was read only at the fork's cut of main. A dropped column begins a new ledger, which does not reach back to that.

**Fix.** Such rows are matched if they still hold the value with which the column was added, which `pg_attribute` has, and on a row host the table's layout. Taking whatever they hold now would have deleted rows that main had filled in.

**Still open.** A branch's copy of the table does not have that value. A row that was merged after the column came has another. Those are still false conflicts, and nothing is lost.

**Test.** Two cases of `TestKeylessWritesMeetAColumnThatMainAdded`, and `TestAKeylessRowThatWasMergedMeetsANewColumn`. On a host, `test/bugs/merges/D-keyless-delete-cannot-land-in-a-trial-on-a-row-host`.

**Cost.** One more read of the table in those merges.
