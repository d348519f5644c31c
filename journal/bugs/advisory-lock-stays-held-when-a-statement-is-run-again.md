# An advisory lock stayed held when a statement was run again

**How it showed.** A function that locked, ran `EXECUTE` and unlocked left the lock held.

**Found by.** The search of 0.4.0 that made the list of known bugs.

**Cause.** No rollback undoes a session's lock, and the door repeated the statement.

**Fix.** Each taking and release raises a notice with its key. The door reverses those of an attempt before the next, and trusts only notices that come from Tine's function.

**Test.** `test/bugs/sql/C-advisory-lock-stays-held-when-a-statement-is-run-again`

**Cost.** A notice for each release.
