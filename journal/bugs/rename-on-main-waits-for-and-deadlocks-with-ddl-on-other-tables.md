# A rename waited for DDL on every other table

**How it showed.** Two migrations of unrelated tables deadlocked.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** A rename described everything again.

**Fix.** It describes only its dependants (`TestARenameReachesEveryDescriptionThatSpellsIt`).

**Test.** `test/bugs/main/C-rename-on-main-waits-for-and-deadlocks-with-ddl-on-other-tables`

**Cost.** Renaming a schema, or what has no description, still describes everything.
