# Main could not drop a materialized view under REPEATABLE READ

**How it showed.** The statement failed.

**Cause.** `tine.require_seen` gave it to `LOCK TABLE`.

**Fix.** The lock on its entry serves instead.

**Test.** `test/bugs/main/D-main-cannot-drop-a-materialized-view-under-repeatable-read`

**Cost.** Nothing.
