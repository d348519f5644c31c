# A setting that is set through a view reaches another session of main

**Showed.** A table's trigger set a computed name. One session of main wrote the table through a view or a `BEGIN ATOMIC` function, and another then had that setting as empty text, and not NULL. The value did not pass. A plain `INSERT` leaves nothing.

**Found by.** A tester of the fixes to [custom settings' names](a-custom-settings-name-reaches-another-session-of-main.md). It is no regression.

**Cause.** `code_uses.sql` leads from a view or such a function to what reading its tables runs, and not to their triggers. So the connection is shared afterwards.

**Fix.** None tried. Treat empty text as unset.

**Test.** `test/bugs/sql/B-a-setting-that-is-set-through-a-view-reaches-another-session-of-main`, expected to fail.
