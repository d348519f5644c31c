# An upgrade of functions never started while a merge was prepared

**How it showed.** Every node waited for ever, and main's table stayed locked.

**Cause.** As in [an upgrade of formats](upgrade-after-an-interrupted-merge-never-starts.md).

**Fix.** The same.

**Test.** `test/bugs/core/A-upgrade-never-starts-while-a-merge-is-prepared`

**Cost.** Nothing.
