# A stale prepared statement refused forks

**Showed.** An idle session with a prepared `SELECT *` from before a migration kept a real database from being forked to another host.

**Found by.** An independent test (a model's), before any release had it.

**Cause.** The error "cached plan must not change result type" counted as an obstacle.

**Fix.** The statement is carried as one that gives that error, on which a driver prepares it again.

**Test.** `test/bugs/*/D-an-idle-session-with-a-statement-from-before-a-migration-refuses-forks`.

**Cost.** A round trip for each such statement.
