# A new view's enum literal lands as main's new label of that name (open)

**Showed.** A fork made a view of the rows that are `normal`. Main renamed that label to `low`, and added another `normal`. The view landed, and showed none of its rows. With the rename alone the merge is a conflict.

**Found by.** Whoever fixed [the same for a new column](a-forks-new-enum-column-lands-under-a-label-that-main-gave-to-another-value.md), by reading. The tester of the known issues made it happen.

**Cause.** The definition lands as text, and the label exists. The check for labels that main has both renamed and added covers only new columns.

**Not fixed.** No fix was tried.

**Test.** The script of this name in `test/bugs/migrations`, marked as open.
