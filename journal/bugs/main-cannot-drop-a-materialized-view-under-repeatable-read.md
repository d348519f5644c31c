# Main could not drop a materialized view under REPEATABLE READ

**How it showed.** The statement failed.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `tine.require_seen` gave it to `LOCK TABLE`.

**Fix.** The lock on its entry serves instead.

**Test.** `test/bugs/main/D-main-cannot-drop-a-materialized-view-under-repeatable-read`

**Cost.** Nothing.
