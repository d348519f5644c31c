# A migration let a child get another parent

**Showed.** One side gave a parent's key to another row, and the other wrote a child. That landed with no conflict if either table had been rewritten, or the children's was new.

**Found by.** An independent reading of the fixes (a model's).

**Cause.** The rule read [marks](../rows-and-their-keys.md) and dates, which a rewrite does not keep. It also missed the foreign keys that main gets only after the rows.

**Fix.** Those keys are checked too, and all the rows of a new or rewritten table count as written. Rewritten parents are compared by value: a parent is another if its key differs, or if its other values have gone with another referenced value.
To take any difference for another row would make a conflict of each new child after a backfill, which could then never land on a busy main.

**Test.** `B-a-child-gets-another-parent-if-either-table-was-rewritten`, `B-a-child-in-a-new-table-gets-another-parent`, `TestAChildKeepsItsParentThroughAMigration`.

**Cost.** Where one side has rewritten the parents and the other has written children, the merge reads and sorts both states of the parents. If they land whole on main, their table is locked meanwhile.

**Not covered.** A parent that was deleted and inserted anew [passed for an update there](a-rewrite-hid-that-a-parent-was-another.md). A merge that also moves one of main's types compares no parents.
