# An upgrade after an interrupted merge never started

**How it showed.** The new nodes waited for a lock for ever, and the old release refused their directories.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** The upgrade needed locks that a prepared merge held, and recovery began only after the upgrade.

**Fix.** Before it changes anything, `Install` ends each prepared merge by the manifest's verdict, and aborts one that has none. It calls no function in the database for that. Row hosts do the same.

**Test.** `test/bugs/operating/A-upgrade-after-an-interrupted-merge-never-starts`

**Cost.** Nothing.
