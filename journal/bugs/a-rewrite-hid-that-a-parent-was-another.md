# A rewrite hid that a parent was another

**Showed.** One side put another row under a parent's key and rewrote that table. The other side's new child landed under the new row, if that was inserted anew, or if the migration also filled a column or retyped the one that told the rows apart.

**Found by.** Two independent tests of [the earlier fix](a-migration-let-a-child-get-another-parent.md) (models').

**Cause.** Rewritten parents were compared only by value, which cannot tell a new row from an edit.

**Fix.** The old side tables still have their marks, and the children's writer keeps them from reclaim. So the merge reads marks, deletions and insertions in both generations, each by its own keys.
A parent is another if its key has any, or a branch has truncated its table, and its values differ. An edit or a backfill leaves none, and still merges.
A table that lands whole on main gets a mark at each such key, for a third fork's children: `B-a-child-gets-a-parent-that-a-third-fork-inserted-anew-and-rewrote`.
To copy marks at the rewrite would need its `USING` expression for the keys, and cost every migration.

**Test.** `B-a-child-gets-a-parent-that-was-inserted-anew-if-that-table-was-rewritten`, `B-a-child-gets-another-parent-if-a-rewrite-comes-with-a-backfill-or-retypes-the-name`, and eight more histories in `TestAChildKeepsItsParentThroughAMigration`.

**Cost.** Such a merge reads both states of the parents once more, if any key has gained or lost a row.

**Between two rewrites.** Reclaim may take main's generation between two rewrites, so a conversion now passes its marks and insertions on to the next. A branch keeps all of its generations, and a merge reads each.
To hold main's from reclaim would keep a copy of the table, and to doubt every parent would refuse children after any backfill. A conversion on main now copies one key for each insertion that its history has.
The tests are `B-a-child-gets-a-parent-that-was-inserted-anew-between-two-rewrites`, and two more histories.

**Respelled keys.** Another independent test (a model's) found that keys of two generations were compared as text, in which 1 is not 1.00. Padding is now left out: `B-a-child-gets-another-parent-if-a-third-fork-renewed-it-and-respelled-the-key`.

**Not covered,** by reading. Marks are not followed from a generation between two rewrites, if the later one changes the key's type other than to `bigint`. Nor from a key whose text changes by more than padding or [midnight](a-child-got-another-parent-once-its-date-was-a-timestamp.md).
