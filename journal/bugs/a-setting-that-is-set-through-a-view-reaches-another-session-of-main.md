# A setting that is set through a view reaches another session of main

**Showed.** A table's trigger set a computed name. One session of main wrote the table through a view or a `BEGIN ATOMIC` function, and another then had that setting as empty text, and not NULL. The value did not pass. A plain `INSERT` leaves nothing.

**Found by.** A tester of the fixes to [custom settings' names](a-custom-settings-name-reaches-another-session-of-main.md). It is no regression.

**Cause.** `code_uses.sql` led from a view, a rule or such a function to what reading its tables runs, and not to their triggers. So the connection was shared afterwards.

**Fix.** A write of a view, or of a table with rules, counts as a write of each relation that those name. So does a call of a `BEGIN ATOMIC` function that writes at all. Reads are judged as before.

**Test.** `TestAnIndirectWriteLeavesNoSettingToAnotherSessionOfMain` and `test/bugs/sql/B-a-setting-that-is-set-through-a-view-reaches-another-session-of-main`.

**Cost.** A table that such a write only reads counts as written too.
