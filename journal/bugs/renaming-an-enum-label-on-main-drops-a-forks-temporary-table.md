# Changing a type on main dropped a fork's temporary table

**How it showed.** The session went on without the table and its committed rows.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** Setting a type aside drops whatever holds it.

**Fix.** Main notes which backend has each temporary schema, and ends the sessions whose objects it drops. Row hosts do the same.

**Test.** `test/bugs/assorted/A-renaming-an-enum-label-on-main-drops-a-forks-temporary-table`

**Cost.** The session ends, even if main's statement then rolls back.
