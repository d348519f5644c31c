# A new view's enum literal lands as main's new label of that name

**Showed.** A fork made a view of the rows that are `normal`. Main renamed that label to `low`, and added another `normal`. The view landed, and showed none of its rows. With the rename alone the merge is a conflict.

**Found by.** Whoever fixed [the same for a new column](a-forks-new-enum-column-lands-under-a-label-that-main-gave-to-another-value.md), by reading. The tester of the known issues made it happen.

**Cause.** The definition lands as text, and the label exists. The check for labels that main has both renamed and added covered only new columns.

**Fix.** `checkNames` in `ddl/merge_names.go` makes it a conflict for any new definition that has a literal and names such an enum.

**Test.** The script of this name in `test/bugs/migrations`.

**Cost.** It is a conflict even if the literal is of a label that main left alone: descriptions hold only the labels' text, which cannot tell. Drop the definition, merge main into the fork, and make it again.
