# A diff failed in a LATIN1 database

**How it showed.** `tine diff` of any changed row exited 1.

**Found by.** The tester of the operator's tools.

**Cause.** Its query had an ellipsis, which that encoding lacks.

**Fix.** A key that is too long to show ends with three full stops.

**Test.** `test/bugs/operating/D-a-diff-fails-in-a-latin1-database`.

**Cost.** None.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. Nothing else was run against it.
