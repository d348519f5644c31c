# An export with an unvalidated domain check did not load

**How it showed.** It exited 0, and an older row broke the check as it was loaded.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** `CREATE DOMAIN` cannot say `NOT VALID`, so the check applied to every row.

**Fix.** The script drops such a check before the rows, and adds it as `NOT VALID` after them.

**Test.** `test/bugs/operating/D-export-with-an-unvalidated-domain-check-does-not-load`

**Cost.** Nothing.
