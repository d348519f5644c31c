# An upgrade of functions never started while a merge was prepared

**How it showed.** Every node waited for ever, and main's table stayed locked.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** As in [an upgrade of formats](upgrade-after-an-interrupted-merge-never-starts.md).

**Fix.** The same.

**Test.** `test/bugs/core/A-upgrade-never-starts-while-a-merge-is-prepared`

**Cost.** Nothing.

**Tried afterwards.** 0.4.0 was killed with three merges prepared: one undecided and one committed on a row host, and one committed on main and then rolled back by hand. After the upgrade each was whole or absent, and could be repeated.
