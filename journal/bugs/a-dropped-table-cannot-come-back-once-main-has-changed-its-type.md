# A dropped table could not come back once main had changed the type of one of its columns

**Showed.** A merge dropped a table or a column. Main then renamed one label of its enum and added another, or renamed an attribute of its composite type.
The revert was a conflict that no choice settled, and its advice, to give the column another type, could not be followed. The values were out of reach. Before, they came back.

**Found by.** The tester of the fixes to merges, by running the same reverts on the code from before them.

**Cause.** The fix of [a new enum column's labels](a-forks-new-enum-column-lands-under-a-label-that-main-gave-to-another-value.md) refuses a new column of such a type. To a revert, a column that comes back is new.

**Fix.** It stays a conflict, since the earlier code brought values back under swapped labels without a word. In a revert, ours now settles it, and the values come back by their text.

**Not covered.** As before, a revert is refused if a value's label no longer exists. Give the label its old name for the time of the revert.

**Test.** The script of this name in `test/bugs/merges`.

**Cost.** None.

**Tried afterwards.** Nine reverts on main, with an enum as a key, in an array and under a domain, left the same rows as the code from before the fixes to merges. Theirs changes nothing. Giving a label its old name did let the revert land.
[A composite type with more or fewer attributes](a-dropped-table-cannot-come-back-once-its-composite-type-has-grown.md) is open.
