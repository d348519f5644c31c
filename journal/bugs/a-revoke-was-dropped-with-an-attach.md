# A revoke was dropped once its table became a partition

**Showed.** A table that a fork closed and then attached landed open.

**Found by.** An independent test of migrations (a model's).

**Cause.** The record had the table's serial, which the attach ended, and a record with no object was skipped.

**Fix.** Records follow an attach, a detach and a rename. One whose object cannot be found on main is a conflict.

**Test.** `test/bugs/rights/A-a-forks-revoke-is-dropped-once-its-table-becomes-a-partition`.

**Cost.** None.
