# A temporary view fails once a table that hid another is dropped (open)

**Showed.** A temporary view called a function that reads `t`, and was made while a temporary `t` hid the real one. After that was dropped, the view failed with `42P01` in a fork.
Before [the fix for temporary tables](a-function-passes-over-the-sessions-temporary-table-and-writes-the-real-one.md) it read the real table throughout.

**Found by.** Whoever tried to break that fix.

**Cause.** The view keeps the copy of the function that was translated when it was made.

**Not fixed.** None was tried. Make the view again. The fix stays, since it ended a write to the wrong table.

**Test.** `test/bugs/sql/D-a-temporary-view-fails-once-a-table-that-hid-another-is-dropped`, marked as open.
